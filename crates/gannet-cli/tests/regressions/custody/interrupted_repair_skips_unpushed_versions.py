# Bug: operator-18
"""HI-3, HI-6, ST-1: after a killed `verify --repair`, a second one leaves unpushed versions unregistered, and status is safe.

The kill comes when the first of two repositories has complete roots again. --control does not kill the repair.
"""

import contextlib
import json
import os
import sqlite3

from relay_driver import *

root = set_up()
relay = Relay(root)
author, reader = Device(root, "author"), Device(root, "reader")
lines = "".join(json.dumps({"path": f"notes/{index}.txt", "text": str(index)}) + "\n" for index in range(60_000))
urls, versions = [], []
for name in ["first", "second"]:
    urls.append(author.get_json("init", "--bare", "--name", name, "--relay", relay.url)["url"])
    selection = ["--repository", get_repository_id(urls[-1])]
    author.run("member", "add", reader.key, *selection)
    author.run("apply", *selection, stdin=lines.encode())
    for _ in range(3):
        content = os.urandom(200_000)
        (root / "input").write_bytes(content)
        line = json.dumps({"path": "survey.dat", "file": str(root / "input")}).encode()
        versions.append((selection, author.get_json("apply", *selection, stdin=line)["operation_ids"][0], content))
for path in author.home.glob("blocks/blocks.sqlite*"):
    path.unlink()


def has_complete_roots():
    with (
        contextlib.suppress(sqlite3.Error),
        contextlib.closing(sqlite3.connect(f"file:{author.home}/blocks/blocks.sqlite?mode=ro", uri=True)) as index,
    ):
        return index.execute("SELECT count(*) FROM roots").fetchone()[0] > 0


if not IS_CONTROL:
    repair = author.spawn("verify", "--repair")
    require(wait_until(has_complete_roots, 60, 0.002), "the repair registered no root")
    repair.kill()
    require(repair.wait() != 0, "the repair ended before the kill")
result = author.run("verify", "--repair", expected=None)
for _ in range(3):
    author.run("sync", "--all", expected=None)
verdicts = [author.get_json("status", "--repository", get_repository_id(url))["verdict"] for url in urls]

for url in urls:
    reader.run("clone", "--bare", url, expected=None)
for _ in range(2):
    readable_count = sum(
        reader.run("cat", "survey.dat", "--at", operation, *selection, expected=None).stdout == content
        for selection, operation, content in versions
    )
    reader.run("sync", "--all", expected=None)
report_result(
    readable_count == len(versions),
    f"another member reads all {len(versions)} committed versions",
    f"{readable_count} versions; the author's verdicts are {verdicts}; its last repair {describe_result(result)}",
)
