# Bug: store3-1
# Requires: prlimit
"""HI-3, BR-2: after a commit died inside a pack write, a rebuild of the block index loses versions that were saved later.

RLIMIT_FSIZE kills the commit (SIGXFSZ) at a fixed offset; a SIGKILL leaves the same state. --control omits that commit.
"""

import os

from relay_driver import *

root = set_up()
author = Device(root, "author")
author.run("init", author.directory)
author.write_file("first.dat", os.urandom(8_000_000))
author.run("commit")
if not IS_CONTROL:
    limit_bytes = max(path.stat().st_size for path in author.home.rglob("*.pack")) + 8192
    author.write_file("video.mp4", os.urandom(60_000))
    require(
        author.run("commit", prefix=["prlimit", f"--fsize={limit_bytes}", "--core=0"], expected=None).returncode, "the commit succeeded"
    )
    (author.directory / "video.mp4").unlink()
versions = {}
for _ in range(5):
    content = os.urandom(20_000)
    author.write_file("survey.dat", content)
    author.run("commit")
    versions[author.get_json("log", "survey.dat")["operations"][0]["id"]] = content
author.run("verify")
for path in author.home.rglob("blocks.sqlite*"):
    path.unlink()
repair = author.run("verify", "--repair", expected=None)
lost_count = sum(
    author.run("cat", "survey.dat", "--at", operation, expected=None).stdout != content for operation, content in versions.items()
)
report_result(lost_count == 0, "all 5 versions are readable", f"{lost_count} are not; repair: {describe_result(repair)}")
