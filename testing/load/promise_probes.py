"""Usage: GANNET=BINARY python3 promise_probes.py RECORD.jsonl [--seed N] [--jobs 4] [--fault-probability 0.4] [--only NAME,...]

Records directed scenarios for the promises that the random load of cluster_load.py does not exercise. It needs root.
Their syncs get seeded kills, I/O errors, full disks and relay kills. Each observation names its promise ids, and check_record.py
compares it with the expected value. An observation covers the part of the promise that its text states, not every clause.
Probes that need GANNET_0_2_0, GANNET_0_3_0 or GANNET_WHEEL are skipped without that variable.
"""

import argparse
import asyncio
import concurrent.futures
import ctypes
import datetime
import gzip
import io
import json
import os
import pathlib
import re
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import time
import traceback
import zipfile

from probe_cluster import TABLE, Cluster, Device, Relay, damage_file, execute_sql, fetch_url, find_largest_pack, run_tool, wait_until

FAULT_SOURCE = pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness/fault_library.c"
CLONE_NEWNET, CLONE_NEWNS, CLONE_NEWPID = 0x40000000, 0x20000, 0x20000000
ORGANIZATION_HEADER = "person,key,group,repository,role\n"


def probe_catch_up(cluster, alice, bob, carol):
    alice.work = alice.root / "absent"
    arguments = alice.require_success("init", "--bare", "--name", "large", "--relay", cluster.relay.url)
    selection = ["--repository", "large"]
    alice.require_success(*selection, "member", "add", bob.key)
    alice.apply_lines(*({"path": f"p{index % 500}", "text": str(index)} for index in range(300_000)), selection=selection)
    alice.require_success(*selection, "sync")
    sent_count = cluster.relay.get_metric("sent_operations_total")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        clone = executor.submit(bob.require_success, "clone", arguments["url"], "--bare")
        begin = time.monotonic()
        cluster.observe("BR-9 RE-3 a small sync beside a catch-up", (carol.get_code("sync"), time.monotonic() - begin < 5), (0, True))
        clone.result()
    cluster.observe("BR-9 operations are sent once", 300_000 <= cluster.relay.get_metric("sent_operations_total") - sent_count < 301_000)
    cluster.relay.restart()
    output = bob.require_success(*selection, "sync")
    cluster.observe("BR-9 the next exchange is small", output["bytes_sent"] + output["bytes_received"] < 5000)
    io_path = pathlib.Path(f"/proc/{cluster.relay.process.pid}/io")
    initial_bytes = int(io_path.read_text().split()[1])
    for index in range(20):
        alice.apply_lines({"path": "p0", "text": f"later {index}"}, selection=selection)
        for device in (alice, bob):
            device.require_success(*selection, "sync")
    read_bytes = int(io_path.read_text().split()[1]) - initial_bytes
    cluster.observe("BR-10 40 requests read less than one log", read_bytes < cluster.relay.get_metric("history_bytes"))


def probe_damaged_device(cluster, alice, bob, carol):
    [content] = cluster.share_files({"a.bin": 900_000})
    (bob.work / "a.bin").rename(bob.root / "a.bin")
    damage_file(find_largest_pack(bob.home))
    result = bob.run("cat", "a.bin")
    cluster.observe("HI-4 ST-7 a damaged block is not served", (result.returncode != 0, result.stdout), (True, b""))
    cluster.observe("HI-5 verify and status list the loss", (bob.get_code("verify"), "lost" in bob.list_problems()), (1, True))
    (bob.root / "a.bin").rename(bob.work / "a.bin")
    bob.write_file("a.bin", content + b"unpushed")
    bob.run("commit")
    bob.run("verify", "--repair")
    cluster.settle_devices()
    cluster.observe(
        "HI-4 HI-6 unpushed work survives", (carol.read_file("a.bin") == content + b"unpushed", bob.get_code("verify")), (True, 0)
    )
    for pattern in ("blocks.sqlite*", "history.sqlite*", "tree*.sqlite*"):
        for path in carol.home.rglob(pattern):
            path.unlink()
    carol.run("verify", "--repair")
    cluster.observe("HI-3 lost indexes are rebuilt", carol.run("cat", "a.bin").stdout == content + b"unpushed")
    for path in alice.work.glob(".gannet/state.sqlite*"):
        path.unlink()
    edited = alice.write_file("a.bin", 9000)
    cluster.settle_devices()
    cluster.observe("WD-11 an edit survives a lost state.sqlite", edited in [path.read_bytes() for path in bob.work.glob("a*")])


def probe_lost_delta_blocks(cluster, alice, bob, carol):
    [content] = cluster.share_files({"a.bin": 900_000})
    edited = alice.write_file("a.bin", content[:5000] + cluster.rng.randbytes(20_000) + content[5000:])
    alice.require_success("commit")
    pack = find_largest_pack(alice.home)
    os.truncate(pack, pack.stat().st_size - 10_000)
    alice.run("verify")
    cluster.settle_devices()
    cluster.observe("DL-4 HI-4 an unpushed delta with lost blocks arrives", bob.read_file("a.bin") == edited)


def probe_delta_chain(cluster, alice, bob, carol):
    [content] = cluster.share_files({"a.bin": 600_000})
    for _ in range(150):
        offset = cluster.rng.randrange(len(content))
        content = alice.write_file("a.bin", content[:offset] + cluster.rng.randbytes(3000) + content[offset + 3000 :])
        alice.require_success("commit")
    dave = cluster.add_member("dave", clones=False)
    received = dave.require_success("clone", cluster.url, dave.work)["bytes_received"]
    cluster.observe(
        "DL-1 DL-2 a new reader fetches at most twice the file", (dave.read_file("a.bin") == content, received < 1_300_000), (1, 1)
    )


def probe_interrupted_transfers(cluster, alice, bob, carol):
    content = alice.write_file("a.bin", 6_000_000)
    dave = cluster.add_member("dave", clones=False)
    link = alice.require_success("invite", "create")["invitation"]
    alice.require_success("sync")
    run_tool("ip", "link", "set", "lo", "mtu", 1500)
    run_tool("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "8mbit", "burst", "20k", "latency", "150ms")
    erin = Device(cluster, "erin")
    codes = dave.get_code("clone", cluster.url, dave.work, "--timeout", 3), erin.get_code("join", link, "--timeout", 2)
    cluster.observe("ST-10 BR-7 a timeout exits 3 and shows no partial file", (codes, dave.read_file("a.bin")), ((3, 3), None))
    run_tool("tc", "qdisc", "del", "dev", "lo", "root")
    cluster.relay.restart()
    received = dave.require_success("sync")["bytes_received"]
    cluster.observe("ST-10 NE-4 a sync resumes", (dave.read_file("a.bin") == content, received < 5_700_000), (True, True))
    cluster.observe("ST-10 the same join resumes", (erin.get_code("join", link), erin.read_file("a.bin") == content), (0, True))


def probe_peer_sources(cluster, alice, bob, carol):
    content = alice.write_file("a.bin", 30_000_000)
    cluster.relay.stop()
    bob.require_success("sync", "--no-content", alice.start_server())
    alice.require_success("commit")
    bob.require_success("sync", alice.url)
    for peer, url in ((alice, alice.url), (bob, bob.start_server())):
        carol.require_success("remote", "add", url, "--name", peer.name, "--download-limit", "4MB")
    damage_file(find_largest_pack(bob.home))
    carol.run("sync", "--timeout", 2)
    alice.stop()
    carol.run("sync", "--timeout", 20)
    cluster.observe("BR-11 BR-7 no wrong bytes from a damaged peer", carol.read_file("a.bin") in (None, content))
    carol.run("remote", "set", "alice", "--url", alice.start_server())
    carol.run("sync", "--timeout", 30)
    cluster.observe("BR-6 BR-11 a fetch switches sources", carol.read_file("a.bin") == content)
    cluster.observe("SI-1 a peer's acknowledgement is not held", "not_held" in alice.list_problems())


def probe_custody(cluster, alice, bob, carol):
    [content] = cluster.share_files({"a.bin": 300_000})
    cluster.observe("CU-2 CU-6 the author cannot evict", (alice.get_code("evict", "a.bin"), alice.read_file("a.bin") == content), (1, True))
    bob.require_success("evict", "a.bin")
    edited = carol.write_file("a.bin", 9000)
    carol.run("evict", "a.bin")
    cluster.observe("CU-6 evict keeps an edited file", carol.read_file("a.bin") == edited)
    cluster.observe("CU-8 leave refuses with uncommitted work", (carol.get_code("leave"), alice.get_code("leave")), (1, 1))
    cluster.settle_devices()
    cluster.observe(
        "CU-6 WD-16 an evicted file stays elsewhere", (bob.read_file("a.bin"), alice.read_file("a.bin") == edited), (None, True)
    )
    bob.run("pin", "*.bin")
    cluster.sync_devices(bob)
    cluster.observe("CU-8 WD-16 pin fetches, and leave keeps files", (bob.get_code("leave"), bob.read_file("a.bin") == edited), (0, True))


def probe_full_disk(cluster, alice, bob, carol):
    (cluster.root / "dave").mkdir()
    run_tool("mount", "-t", "tmpfs", "-o", "size=40m", "none", cluster.root / "dave")
    dave = cluster.add_member("dave")
    cluster.share_files({"large.bin": 30_000_000, "a.bin": 2_000_000, "b.bin": 2_000_000})
    actual = dave.get_code("sync"), dave.list_problems(), sorted(path.name for path in dave.work.glob("*.bin"))
    cluster.observe("WD-17 ST-2 the files that fit arrive", actual, (1, ["waiting_for_space"], ["a.bin", "b.bin"]))
    for arguments in (["evict", "a.bin"], ["compact"]):
        subprocess.run(["dd", "if=/dev/zero", f"of={dave.root / arguments[0]}", "bs=4k"], capture_output=True)
        cluster.observe("CU-7 evict and compact on a full disk", dave.get_code(*arguments), 0)


def probe_metadata(cluster, alice, bob, carol):
    cluster.share_files({"run.sh": "one\n", "private.txt": "one\n"})
    (bob.work / "private.txt").chmod(0o600)
    os.setxattr(bob.work / "private.txt", "user.tag", b"x")
    for path in ("run.sh", "private.txt", ".git/config", "escape\x1b[31m.txt"):
        alice.write_file(path, "one\ntwo\n")
    (alice.work / "run.sh").chmod(0o755)
    os.utime(alice.work / "run.sh", (1_600_000_000, 1_600_000_000))
    (alice.work / "empty").mkdir()
    (alice.work / "link").symlink_to("run.sh")
    os.mkfifo(alice.work / "fifo")
    shutil.copy(cluster.recovery.home / "device.key", alice.work / "secret.key")
    cluster.settle_devices()
    metadata, private_path = (bob.work / "run.sh").stat(), bob.work / "private.txt"
    actual = metadata.st_mtime, bool(metadata.st_mode & 0o100), (bob.work / "empty").is_dir(), private_path.stat().st_mode & 0o777
    cluster.observe("WD-1 metadata", (*actual, os.listxattr(private_path)), (1_600_000_000, True, True, 0o600, ["user.tag"]))
    cluster.observe(
        "WD-4 SE-8 skipped paths", [name for name in ("link", "fifo", ".git", "secret.key") if os.path.lexists(bob.work / name)], []
    )
    cluster.observe("LM-5 control characters are escaped", "\x1b" not in bob.get_text("ls"))
    mistyped_key = bob.key[:20] + ("b" if bob.key[20] == "a" else "a") + bob.key[21:]
    cluster.observe("LM-5 a mistyped key is refused", alice.get_code("member", "add", mistyped_key) in (1, 2))
    carol.apply_lines({"path": ".git/hooks/x", "text": "x"})
    cluster.settle_devices()
    cluster.observe("SE-8 .git is not checked out", (bob.work / ".git").exists(), False)


def probe_clone_into_copy(cluster, alice, bob, carol):
    cluster.share_files({"same.bin": 9000, "old.bin": 9000})
    dave, erin = cluster.add_member("dave", clones=False), cluster.add_member("erin", clones=False)
    shutil.copytree(alice.work, dave.work, ignore=shutil.ignore_patterns(".gannet"))
    [updated], added = cluster.share_files({"old.bin": 9000}), dave.write_file("new.bin", 9000)
    dave.require_success("clone", cluster.url, dave.work)
    cluster.sync_devices(dave, bob)
    actual = dave.read_file("old.bin") == updated, bob.read_file("new.bin") == added, bob.list_conflicts()
    cluster.observe("WD-3 a clone adopts a copy", actual, (True, True, []))
    erin.write_file("unrelated.bin", 9000)
    cluster.observe("WD-3 an unrelated directory is refused", erin.get_code("clone", cluster.url, erin.work), 1)


def probe_deletions(cluster, alice, bob, carol):
    cluster.share_files({f"d/{index}.txt": f"file {index}\n" for index in range(30)} | {"keep.txt": "keep\n", "a.log": "log\n"})
    shutil.rmtree(alice.work / "d")
    cluster.settle_devices()
    cluster.observe(
        "WD-5 ST-2 a mass deletion waits", (len(bob.list_paths()), alice.list_problems()), (32, ["mass_deletion", "uncommitted"])
    )
    identifier = re.search(r"--confirm-deletion ([\w-]+)", alice.get_text("status"))[1]
    (alice.work / "keep.txt").unlink()
    alice.run("commit", "--confirm-deletion", identifier)
    cluster.observe("WD-5 a confirmation covers only the listed files", "keep.txt" in alice.list_paths())
    alice.run("restore", "keep.txt")
    cluster.settle_devices()
    bob.run("restore", "d")
    cluster.settle_devices()
    cluster.observe("WD-15 restore returns deleted files", len(list(carol.work.glob("d/*"))), 30)
    cluster.share_files({".gannetignore": "*.log\n!b.log\n", "b.log": "b", "c.log": "c"})
    (bob.work / "a.log").unlink()
    cluster.settle_devices()
    cluster.observe("WD-6 ignore rules", sorted(path.name for path in carol.work.glob("*.log")), ["a.log", "b.log"])
    operation = alice.get_operation("keep.txt")
    cluster.share_files({"keep.txt": "keep\nsecond\n", "later.txt": "later"})
    edited = bob.write_file("keep.txt", "keep\nsecond\nuncommitted\n")
    bob.require_success("restore", ".", "--at", operation)
    versions = [bob.run("cat", "keep.txt", "--at", item["id"]).stdout for item in bob.get_json("log", "keep.txt")["operations"]]
    cluster.observe("WD-15 restore commits an edit first", (edited in versions, bob.read_file("later.txt")), (True, b"later"))


def probe_missing_drives(cluster, alice, bob, carol):
    (alice.work / "card").mkdir()
    run_tool("mount", "-t", "tmpfs", "none", alice.work / "card")
    cluster.share_files({"card/a.bin": 9000, "b.txt": "one\n"})
    run_tool("umount", alice.work / "card")
    run_tool("cp", "-a", bob.work, bob.root / "backup")
    [updated] = cluster.share_files({"b.txt": "one\ntwo\n"})
    shutil.rmtree(bob.work)
    cluster.sync_devices(bob)
    (bob.root / "backup").rename(bob.work)
    cluster.settle_devices()
    actual = carol.list_paths(), bob.read_file("b.txt"), alice.list_problems()
    cluster.observe("WD-10 ST-2 missing and restored directories", actual, (["b.txt", "card/a.bin"], updated, ["unmounted"]))


def probe_limited_file_system(cluster, alice, bob, carol):
    alice.write_file("run.sh", "one\n")
    (alice.work / "run.sh").chmod(0o755)
    alice.write_file("a:b?.txt", "name")
    dave, image, mount_path = cluster.add_member("dave", clones=False), cluster.root / "ntfs.img", cluster.root / "ntfs"
    mount_path.mkdir()
    run_tool("truncate", "-s", "64M", image)
    run_tool("mkntfs", "-q", "-F", "-f", image)
    run_tool("ntfs-3g", "-o", "windows_names", image, mount_path)
    dave.work = mount_path / "work"
    dave.run("clone", cluster.url, dave.work)
    dave.write_file("run.sh", "one\ntwo\n")
    cluster.sync_devices(dave, dave, bob)
    actual = bob.list_paths(), os.access(bob.work / "run.sh", os.X_OK), bob.read_file("run.sh")
    cluster.observe("WD-9 NTFS keeps flags and names", actual, (["a:b?.txt", "run.sh"], True, b"one\ntwo\n"))
    run_tool("umount", mount_path)


def probe_conflicts(cluster, alice, bob, carol):
    cluster.share_files({"a.bin": 9000, "b.bin": 9000, "c.bin": 9000})
    contents = [{path: device.write_file(path, 9000) for path in ("a.bin", "b.bin")} for device in (alice, bob)]
    (alice.work / "c.bin").unlink()
    bob.write_file("c.bin", 9000)
    cluster.settle_devices()
    cluster.observe(
        "WD-12 each keeps its own version", [alice.read_file("a.bin"), bob.read_file("a.bin")] == [c["a.bin"] for c in contents]
    )
    cluster.observe("WD-13 ST-2 an edit against a deletion", carol.get_json("status")["deletion_conflicts"], ["c.bin"])
    cluster.observe("MG-8 binary files are not merged", alice.get_code("resolve", "a.bin", "--merge"), 1)
    alice.require_success("resolve", "a.bin", "--keep", next(alice.work.glob("a.conflict*")).name)
    for device in (alice, bob):
        next(device.work.glob("b.conflict*")).unlink()
    cluster.settle_devices()
    actual = carol.read_file("a.bin") == contents[1]["a.bin"], carol.list_conflicts().count("a.bin"), carol.list_conflicts().count("b.bin")
    cluster.observe("WD-14 resolve, and copies that two devices delete", actual, (True, 0, 1))


def probe_open_files(cluster, alice, bob, carol):
    cluster.share_files({"open.txt": "one\n", "locked.odt": "one\n"})
    bob.write_file(".~lock.locked.odt#", "lock")
    with open(bob.work / "open.txt", "ab") as file:
        cluster.share_files({"open.txt": "one\nalice\n", "locked.odt": "one\nalice\n"})
        cluster.observe("OF-1 a file in use is not replaced", [bob.read_file("open.txt"), bob.read_file("locked.odt")], [b"one\n"] * 2)
        file.write(b"bob\n")
    (bob.work / ".~lock.locked.odt#").unlink()
    cluster.settle_devices()
    cluster.observe("OF-1 a save is concurrent", (carol.list_conflicts(), bob.read_file("locked.odt")), (["open.txt"], b"one\nalice\n"))
    with open(alice.work / "a.log", "wb", 0) as log, open(alice.work / "a.json", "wb", 0) as document:
        log.write(b"first\nsecond\npart")
        document.write(b'{"a": [1,\n')
        alice.run("commit")
        cluster.observe(
            "OF-7 WD-2 growing files", (alice.run("cat", "a.log").stdout, "a.json" in alice.list_paths()), (b"first\nsecond\n", 0)
        )


def probe_databases(cluster, alice, bob, carol):
    execute_sql(alice.work / "a.db", "PRAGMA journal_mode = WAL; CREATE TABLE t (a); INSERT INTO t VALUES ('first');")
    cluster.settle_devices()
    writer, reader = sqlite3.connect(alice.work / "a.db"), sqlite3.connect(bob.work / "a.db")
    reader.execute("SELECT * FROM t").fetchall()
    writer.executescript("INSERT INTO t VALUES ('second'); BEGIN; INSERT INTO t VALUES ('uncommitted')")
    cluster.settle_devices()
    cluster.observe("OF-2 OF-3 an open database", reader.execute("SELECT * FROM t").fetchall(), [["first"], ["second"]])
    writer.close()
    (alice.work / "a.db").rename(alice.work / "b.db")
    cluster.settle_devices()
    was_kept = (bob.work / "a.db").exists()
    reader.close()
    cluster.settle_devices()
    cluster.observe("OF-4 a rename waits until it is closed", (was_kept, [path.name for path in bob.work.glob("*.db")]), (True, ["b.db"]))
    program = "import os, sqlite3; c = sqlite3.connect('b.db'); c.executescript('INSERT INTO t VALUES (3)'); os._exit(0)"
    run_tool(sys.executable, "-c", program, cwd=carol.work)
    (carol.work / "b.db").rename(carol.work / "c.db")
    cluster.settle_devices()
    cluster.observe("OF-5 a database without its log", ("b.db" in alice.list_paths(), "skipped" in carol.list_problems()), (True, True))
    (carol.work / "c.db").rename(carol.work / "b.db")
    execute_sql(carol.work / "b.db", "SELECT * FROM t")
    cluster.settle_devices()
    cluster.observe("OF-5 the rows of its log arrive later", execute_sql(alice.work / "b.db", "SELECT count(*) FROM t"), [[3]])


def probe_file_sets(cluster, alice, bob, carol):
    cluster.share_files({"grid.rdc": 9000, "grid.rst": 9000})
    alice.write_file("grid.rdc", 9000)
    bob.write_file("grid.rst", 9000)
    expected = {(device.read_file("grid.rdc"), device.read_file("grid.rst")) for device in (alice, bob)}
    cluster.settle_devices()
    actual = {(path.read_bytes(), path.with_suffix(".rst").read_bytes()) for path in carol.work.glob("*.rdc")}
    cluster.observe("OF-6 a conflict keeps each whole set", actual == expected)
    alice.require_success("resolve", "grid.rst")
    cluster.settle_devices()
    carol.require_success("evict", "grid.rdc")
    cluster.observe(
        "OF-6 resolve and evict act on the set", (bob.list_paths(), list(carol.work.glob("grid*"))), (["grid.rdc", "grid.rst"], [])
    )


def probe_stale_saves(cluster, alice, bob, carol):
    cluster.share_files({"a.csv": TABLE, "turns.txt": "start\n"})
    buffer = bob.read_file("a.csv")
    cluster.share_files({"a.csv": TABLE + "x1,alice,first\nx2,alice,second\n"})
    bob.write_file("a.csv", buffer + b"y1,bob,third\n")
    cluster.settle_devices()
    cluster.observe(
        "OF-8 a stale save keeps the update", [carol.read_file("a.csv").count(row) for row in (b"x1,", b"x2,", b"y1,")], [1] * 3
    )
    for index in range(9):
        cluster.sync_devices(device := cluster.rng.choice([alice, bob, carol]))
        device.write_file("turns.txt", device.read_file("turns.txt") + f"line {index}\n".encode())
        cluster.sync_devices(device)
    cluster.observe("OF-9 users who take turns", (device.list_conflicts(), device.read_file("turns.txt").count(b"line")), ([], 9))
    alice.apply_lines({"path": "b.txt", "text": "base"})
    base = alice.get_operation("b.txt")
    alice.apply_lines({"path": "b.txt", "text": "second"})
    alice.apply_lines({"path": "b.txt", "text": "third", "base": base})
    cluster.observe("OF-10 apply with a base", alice.list_conflicts(), ["b.txt"])


def probe_table_merges(cluster, alice, bob, carol):
    cluster.share_files({"cell.csv": TABLE, "endings.csv": TABLE, "off.csv": TABLE, "on.txt": TABLE, ".gannetmerge": "!off.csv\non.txt\n"})
    for device in (alice, bob):
        device.replace_text("cell.csv", "note5\n", f"{device.name}\n")
        for path in ("cell.csv", "endings.csv", "off.csv", "on.txt"):
            device.write_file(
                path, device.read_file(path) + f"{device.name}-row,{cluster.rng.randbytes(4).hex()},{device.key[-6:]}\n".encode()
            )
    alice.write_file("endings.csv", b"\xef\xbb\xbf" + alice.read_file("endings.csv").replace(b"\n", b"\r\n"))
    alice_version = alice.read_file("cell.csv")
    cluster.settle_devices()
    cluster.observe("MG-9 MG-3 .gannetmerge and contradicting cells", sorted(carol.list_conflicts()), ["cell.csv", "off.csv"])
    merged = carol.read_file("endings.csv")
    cluster.observe("MG-4 a conversion is kept", (merged[:3].hex(), merged.count(b"\r\n"), merged.count(b"\n")), ("efbbbf", 303, 303))
    cluster.observe("MG-3 resolve --merge refuses", carol.get_code("resolve", "cell.csv", "--merge"), 1)
    carol.require_success("resolve", "cell.csv", "--merge", "--prefer", "bob")
    cluster.settle_devices()
    merged = alice.read_file("cell.csv")
    cluster.observe("MG-7 --prefer keeps every other edit", (b"site35,bob\n" in merged, merged.count(b"-row,")), (True, 2))
    operations = [item["id"] for item in alice.get_json("log", "cell.csv")["operations"]]
    cluster.observe("MG-7 merged versions stay", alice_version in [bob.run("cat", "cell.csv", "--at", item).stdout for item in operations])


def probe_geopackage_merges(cluster, alice, bob, carol):
    (cluster.root / "nests.csv").write_text("name,site\nfirst,a\nsecond,b\n")
    for references in ({"declared.gpkg": "REFERENCES nests (fid)"}, {"undeclared.gpkg": "", "schema.gpkg": ""}):
        for path, reference in references.items():
            run_tool("ogr2ogr", alice.work / path, cluster.root / "nests.csv")
            execute_sql(alice.work / path, f"CREATE TABLE eggs (label TEXT PRIMARY KEY, nest_id INTEGER {reference});")
        cluster.settle_devices()
        for device in (alice, bob):
            for path in references:
                insertion = f"INSERT INTO nests (name, site) VALUES ('{device.name}', '{device.key[-8:]}');"
                execute_sql(device.work / path, insertion + f"INSERT INTO eggs VALUES ('{device.name}', 3);" * (path != "schema.gpkg"))
        if "schema.gpkg" in references:
            execute_sql(alice.work / "schema.gpkg", "ALTER TABLE nests DROP COLUMN site;")
        cluster.settle_devices()
    query, expected = "SELECT label, name FROM eggs JOIN nests ON nest_id = fid ORDER BY 1", [["alice", "alice"], ["bob", "bob"]]
    cluster.observe("MG-5 foreign keys follow a new id", execute_sql(carol.work / "declared.gpkg", query), expected)
    cluster.observe("MG-6 MG-8 undeclared ids and dropped columns", sorted(carol.list_conflicts()), ["schema.gpkg", "undeclared.gpkg"])


def probe_roles(cluster, alice, bob, carol):
    reader, outsider = cluster.add_member("reader", "reader"), Device(cluster, "outsider")
    reader.write_file("a.txt", "x")
    commands = [(reader, "commit"), (bob, "member", "add", outsider.key, "--role", "admin"), (bob, "member", "remove", carol.key)]
    cluster.observe("MB-1 roles bound commands", [device.get_code(*arguments) for device, *arguments in commands], [1] * 3)
    cluster.observe(
        "SE-3 SE-5 NE-3 the token reads nothing",
        outsider.get_code("clone", cluster.relay.url.replace("?", f"/{cluster.repository_id}?")),
        1,
    )
    admin = cluster.add_member("admin", "admin")
    cluster.observe("MB-2 an admin cannot remove the creator", admin.get_code("member", "remove", alice.key), 1)
    cluster.recovery.require_success("clone", cluster.url, cluster.recovery.work)
    admin.require_success("member", "remove", alice.key, "--recovery-home", cluster.recovery.home)
    cluster.sync_devices(admin, bob)
    cluster.observe("MB-2 the recovery key removes the creator", bob.get_role(alice), None)


def probe_invitations(cluster, alice, bob, carol):
    links = [alice.require_success("invite", "create", *arguments)["invitation"] for arguments in ([], [], [], ["--expires", "1s"])]
    alice.require_success("invite", "revoke", links[1])
    cluster.sync_devices(alice, bob)
    dave, erin, fred, gail = (Device(cluster, name) for name in ("dave", "erin", "fred", "gail"))
    dave.write_file("mine.txt", "x")
    cluster.observe("MB-3 MB-5 join", (dave.get_code("join", links[0]), (dave.root / "work-2/.gannet").exists()), (0, True))
    time.sleep(2)
    cluster.observe("MB-3 used, revoked and expired links", [erin.get_code("join", links[index]) for index in (0, 1, 3)], [1] * 3)
    fred.require_success("join", links[2])
    gail.run("join", links[2], "--remote", bob.start_server())
    cluster.settle_devices()
    cluster.observe("MB-4 a link that was used twice", "contested_invitation" in alice.list_problems())
    alice.require_success("member", "remove", gail.key)
    [content] = cluster.share_files({"a.bin": 9000})
    cluster.sync_devices(fred)
    cluster.observe("MB-4 a removal decides", ("contested_invitation" in alice.list_problems(), fred.read_file("a.bin") == content), (0, 1))


def probe_linked_devices(cluster, alice, bob, carol):
    tablet, link = Device(cluster, "tablet"), bob.require_success("device", "link")["invitation"]
    cluster.sync_devices(bob)
    tablet.require_success("join", link)
    bob.require_success("init", bob.root / "later", "--relay", cluster.relay.url)
    carol.require_success("init", carol.root / "foreign", "--relay", cluster.relay.url)
    carol.require_success("--repository", "foreign", "member", "add", tablet.key)
    carol.require_success("member", "add", Device(cluster, "impostor").key, "--name", "Alice")
    cluster.sync_devices(bob, bob, carol, alice)
    tablet.run("discover")
    names = sorted(item["name"] for item in tablet.get_json("repositories")["repositories"])
    cluster.observe("MB-6 MB-7 discovery joins only a linked device's repository", names, ["later", "work"])
    cluster.observe(
        "MB-8 a look-alike name", ("new_member" in alice.list_problems(), "unverified" in alice.get_text("member", "list")), (1, 1)
    )
    alice.require_success("member", "role", bob.key, "reader")
    cluster.observe("MB-9 a lower role covers linked devices", alice.get_role(tablet), "reader")
    link = carol.require_success("invite", "create")["invitation"]
    cluster.settle_devices()
    alice.require_success("member", "remove", bob.key, carol.key, "--all")
    cluster.sync_devices(alice)
    actual = [alice.get_role(device) for device in (bob, tablet, carol)], Device(cluster, "dave").get_code("join", link)
    cluster.observe("MB-10 remove --all", actual, ([None] * 3, 1))


def probe_removals(cluster, alice, bob, carol):
    bob.write_file("before.txt", "before")
    cluster.settle_devices()
    bob.write_file("late.txt", "late")
    cluster.sync_devices(bob)
    alice.require_success("member", "remove", bob.key)
    cluster.share_files({"secret.txt": "secret"})
    cluster.settle_devices()
    alice.require_success("bundle", "create", cluster.root / "a.bundle")
    bob.run("bundle", "apply", cluster.root / "a.bundle")
    cluster.observe("MB-11 a removal", (bob.read_file("secret.txt"), carol.list_paths()), (None, ["before.txt", "secret.txt"]))
    cluster.observe(
        "MB-12 excluded files are kept and listed", (bob.read_file("late.txt"), "late.txt" in carol.get_text("status")), (b"late", 1)
    )
    alice.require_success("member", "remove", bob.key, "--widen-cutoff")
    cluster.settle_devices()
    cluster.observe("MB-13 --widen-cutoff", (carol.read_file("late.txt"), carol.get_role(bob)), (b"late", None))
    operation = alice.get_json("log")["operations"][0]["id"]
    carol.write_file("before.txt", "thief")
    cluster.settle_devices()
    alice.require_success("member", "remove", carol.key, "--cutoff", operation)
    cluster.sync_devices(alice)
    cluster.observe("MB-13 --cutoff undoes a thief's work", alice.read_file("before.txt"), b"before")


def probe_report(cluster, alice, bob, carol):
    cluster.share_files({"shared.bin": 9000})
    alice.write_file("single.bin", 9000)
    alice.require_success("commit")
    time.sleep(2)
    text = alice.get_text("report", "--offline", "--silent-for", "1s")
    cluster.observe("MB-15 report", ["single.bin" in text, "shared.bin" in text, "bob" in text], [True, False, True])


def import_rows(device, rows, *arguments, encoding="utf-8", delimiter=","):
    (device.root / "people.csv").write_text((ORGANIZATION_HEADER + "\n".join(rows) + "\n").replace(",", delimiter), encoding=encoding)
    return device.run("organization", "import", device.root / "people.csv", *arguments)


def probe_organization(cluster, alice, bob, carol):
    key_home, birds = cluster.root / "key", ["--repository", "birds"]
    arguments = ["organization", "create", "team", "--relay", cluster.relay.url, "--key-home"]
    cluster.observe(
        "OR-9 no secret in a working directory", (alice.get_code(*arguments, alice.work / "key"), list(alice.work.glob("key*"))), (1, [])
    )
    alice.require_success(*arguments, key_home)
    rows = [",,crew,birds,writer", f"bob,{bob.key},crew,,", f"carol,{carol.key},crew,,reader", "=dave,,,birds,writer"]
    import_rows(alice, rows, "--output", cluster.root / "links.csv", encoding="utf-16", delimiter="\t")
    cluster.observe("OR-1 roles from groups", [alice.get_role(device, *birds) for device in (bob, carol)], ["writer", "reader"])
    links, before = (cluster.root / "links.csv").read_text(), alice.get_json("organization", "list")
    cluster.observe("OR-9 formula cells are escaped", "'=dave" in links)
    result = import_rows(alice, ["bob,,,birds,reader", "bob,,,birds,admin"])
    cluster.observe("OR-2 a contradiction", (result.returncode, b"line" in result.stderr.lower()), (1, True))
    result = import_rows(alice, ["bob,,,birds,none"], "--dry-run")
    cluster.observe("OR-2 OR-3 nothing changes", (b"bob" in result.stdout, alice.get_json("organization", "list") == before), (True, True))
    import_rows(alice, ["=dave,,,birds,reader"])
    cluster.sync_devices(alice)
    dave = Device(cluster, "dave")
    dave.require_success("join", re.search(r"gannet[^,\s\"]{40,}", links)[0], "--bare")
    cluster.sync_devices(alice)
    cluster.observe(
        "OR-4 OR-5 an open link follows a role", [alice.get_role(device, *birds) for device in (dave, bob)], ["reader", "writer"]
    )
    alice.require_success("organization", "remove", "bob")
    import_rows(alice, rows[:3], "--replace")
    cluster.observe("OR-5 OR-6 --replace with an older file", [alice.get_role(device, *birds) for device in (dave, bob)], [None, None])
    alice.require_success("organization", "restore", "bob")
    cluster.observe("OR-6 restore", alice.get_role(bob, *birds), "writer")
    ann, link = Device(cluster, "ann"), alice.require_success("invite", "create", "organization:team", "--role", "admin")["invitation"]
    cluster.sync_devices(alice)
    ann.require_success("join", link, "--bare")
    cluster.sync_devices(alice)
    alice.require_success("organization", "reconcile")
    cluster.sync_devices(alice)
    ann.run("discover")
    cluster.observe("OR-7 a new admin", ann.get_role(ann, *birds), "admin")
    next_home = cluster.root / "key-2"
    ann.require_success("organization", "rotate", "--succession-key", cluster.root / "key.succession.key", "--key-home", next_home)
    codes = [ann.get_code(*birds, "member", "remove", alice.key, "--recovery-home", home) for home in (key_home, next_home)]
    cluster.observe("OR-8 only the current key removes the creator", codes, [1, 0])


def probe_purge(cluster, alice, bob, carol):
    [content, _] = cluster.share_files({"a.bin": 2_000_000, "edited.bin": 300_000})
    operation = alice.get_operation("a.bin")
    cluster.share_files({"copy.bin": content})
    cluster.observe("PU-6 a dry run names a copy", "copy.bin" in alice.get_text("purge", "a.bin", "--dry-run"))
    edited = bob.write_file("edited.bin", bob.read_file("edited.bin") + b"concurrent")
    bob.require_success("commit")
    cluster.relay.stop()
    run_tool("cp", "-a", cluster.relay.data, cluster.root / "backup")
    cluster.relay.restart()
    for path in ("a.bin", "copy.bin", "edited.bin"):
        alice.require_success("purge", path)
    cluster.settle_devices()
    carol.run("compact")
    actual = carol.run("cat", "a.bin", "--at", operation).stdout == content, "pending_purge" in carol.list_problems()
    cluster.observe("PU-2 PU-3 nothing is erased without an approval", actual, (True, True))
    alice.require_success("release", "approve", "--all", "--recovery-home", cluster.recovery.home)
    for rule in ("PU-1 an approved purge", "PU-8 RE-11 a purge after the relay's restore"):
        cluster.settle_devices()
        readers = [device.name for device in (alice, bob, carol) if device.run("cat", "a.bin", "--at", operation).stdout]
        cluster.observe(rule, (readers, wait_until(lambda: cluster.relay.get_metric("block_bytes") < 1_000_000)), ([], True))
        cluster.observe("PU-5 a concurrent edit survives", cluster.add_member(rule[:4]).read_file("edited.bin") == edited)
        cluster.relay.stop()
        shutil.rmtree(cluster.relay.data)
        run_tool("cp", "-a", cluster.root / "backup", cluster.relay.data)
        cluster.relay.restart()


def probe_retention(cluster, alice, bob, carol):
    versions = [(cluster.share_files({"a.bin": 50_000})[0], alice.get_operation("a.bin")) for _ in range(4)]
    for arguments, expected in ((["--days", 1], [1, 1, 1, 1]), ([], [0, 0, 1, 1])):
        alice.require_success("retention", "set", "--versions", 1, *arguments)
        alice.run("release", "approve", "--all", "--recovery-home", cluster.recovery.home)
        cluster.settle_devices()
        cluster.observe("PU-4 retention", [bob.run("cat", "a.bin", "--at", item).stdout == content for content, item in versions], expected)
    thief, cutoff = cluster.add_member("thief", "admin"), alice.get_json("log")["operations"][0]["id"]
    cluster.relay.restart("--release-grace", "1s")
    thief.require_success("purge", "a.bin")
    cluster.sync_devices(thief, alice, bob)
    wait_until(lambda: cluster.relay.get_metric("block_bytes") < 1000, 10)
    alice.require_success("member", "remove", thief.key, "--cutoff", cutoff)
    cluster.settle_devices()
    cluster.observe("PU-7 a removal cancels a purge", cluster.add_member("dave").read_file("a.bin") == versions[-1][0])


def probe_relay_administration(cluster, alice, bob, carol):
    relay, [content] = cluster.relay, cluster.share_files({"a.bin": 300_000})
    bob.require_success("init", bob.root / "second", "--relay", re.sub("&token=[^&]+", "", relay.url))
    cluster.observe("RE-2 creation needs the token", bob.get_code("--repository", "second", "sync"), 1)
    codes = []
    for arguments in (["block", carol.key], ["drop", cluster.repository_id]):
        for undo in ([], ["--undo"]):
            alice.require_success("relay", *arguments, *undo, "--data", relay.data)
            codes.append(carol.get_code("sync"))
    cluster.observe("RE-7 block, drop and --undo", (codes, cluster.add_member("dave").read_file("a.bin") == content), ([1, 0, 1, 0], True))
    for rule, option in (("RE-5", "--block-quota"), ("RE-6", "--repository-quota")):
        relay.restart(option, int(relay.get_metric("block_bytes")) + 200_000)
        large = alice.write_file(f"{rule}.bin", 1_000_000)
        alice.write_file(f"{rule}.txt", "small")
        code = alice.get_code("sync")
        carol.run("sync")
        actual = (
            code,
            alice.get_json("status")["verdict"] != "safe",
            carol.read_file(f"{rule}.txt"),
            relay.get_metric("refused_files_total") > 0,
        )
        cluster.observe(f"{rule} RE-13 a quota refuses blocks and takes operations", actual, (3, True, b"small", True))
        relay.restart()
        cluster.sync_devices(alice, carol)
        cluster.observe(f"{rule} content is offered again", carol.read_file(f"{rule}.bin") == large)
    relay.stop()
    damage_file(find_largest_pack(relay.data))
    relay.restart("--repair")
    cluster.sync_devices(alice)
    erin = cluster.add_member("erin")
    cluster.observe(
        "RE-4 RE-12 damaged blocks are refilled", all(erin.read_file(path) == alice.read_file(path) for path in alice.list_paths())
    )
    cluster.observe("RE-13 health", fetch_url(f"http://127.0.0.1:{relay.port + 100}/health")[0], 200)


def probe_mirrors(cluster, alice, bob, carol):
    [first] = cluster.share_files({"a.bin": 300_000})
    mirror = Relay(cluster, "mirror", 7441, "--mirror", cluster.relay.url)
    cluster.observe("RE-8 a mirror fills", wait_until(lambda: mirror.get_metric("block_bytes") >= 300_000))
    alice.require_success("remote", "announce", mirror.url, "--all")
    cluster.settle_devices()
    cluster.observe("MB-14 RE-10 members add an announced relay", len(bob.get_json("remote", "list")["remotes"]), 2)
    cluster.relay.stop()
    second = bob.write_file("b.bin", 300_000)
    cluster.observe(
        "RE-9 RE-10 one relay is down", [bob.get_code("sync"), carol.get_code("sync"), carol.read_file("b.bin") == second], [0, 0, 1]
    )
    cluster.observe("RE-13 a lost mirror", wait_until(lambda: mirror.get_metric("mirror_connected") == 0))
    shutil.rmtree(cluster.relay.data)
    cluster.relay.restart()
    wait_until(lambda: cluster.relay.get_metric("block_bytes") >= 600_000, 60)
    mirror.stop()
    cluster.observe("RE-8 a mirror refills an empty relay", cluster.relay.get_metric("block_bytes") >= 600_000)
    dave = cluster.add_member("dave")
    cluster.observe("RE-8 RE-10 a clone from the refilled relay", [dave.read_file("a.bin"), dave.read_file("b.bin")] == [first, second])


def probe_courier(cluster, alice, bob, carol):
    courier, content = Device(cluster, "courier"), bob.write_file("a.txt", "cleartext marker\n" * 2000)
    bob.require_success("courier", "add", courier.key)
    bob.require_success("commit")
    courier.require_success("clone", "--bare", bob.start_server().replace("?", f"/{cluster.repository_id}?"))
    courier.require_success("remote", "add", re.sub("&token=[^&]+", "", cluster.relay.url), "--repository", cluster.repository_id)
    cluster.sync_devices(courier, courier, alice)
    is_readable = courier.run("--repository", cluster.repository_id, "cat", "a.txt").stdout != b""
    cluster.observe("SI-3 a courier", (alice.read_file("a.txt") == content, "not_held" in bob.list_problems(), is_readable), (1, 1, 0))
    bob.require_success("courier", "remove", courier.key)
    cluster.sync_devices(bob)
    cluster.observe("SI-4 a removed courier is refused", courier.get_code("sync", "--all"), 1)


def probe_bundles(cluster, alice, bob, carol):
    first, second, damaged = (cluster.root / f"{name}.bundle" for name in ("first", "second", "damaged"))
    alice.write_file("a.txt", "cleartext marker\n" * 2000)
    alice.require_success("bundle", "create", first)
    history = bob.run("export-history").stdout
    damaged.write_bytes(first.read_bytes()[:-10])
    cluster.observe(
        "SI-7 a truncated bundle", (bob.get_code("bundle", "apply", damaged), bob.run("export-history").stdout == history), (1, 1)
    )
    codes = [bob.get_code("bundle", "apply", first) for _ in range(2)]
    cluster.observe("SI-5 a bundle", (codes, b"marker" in first.read_bytes(), "not_held" in alice.list_problems()), ([0, 0], False, True))
    content = alice.write_file("b.bin", 5_000_000)
    alice.require_success("bundle", "create", second, "--since", first, "--part-size", "2MB")
    codes = []
    for part in sorted(cluster.root.glob("second.bundle*")):
        (directory := cluster.root / f"drive{len(codes)}").mkdir()
        codes.append(bob.get_code("bundle", "apply", shutil.copy(part, directory)))
    cluster.observe("SI-6 increments and parts", (set(codes[:-1]) == {3}, codes[-1], bob.read_file("b.bin") == content), (True, 0, True))
    damaged.write_text("notes")
    cluster.observe("SI-8 no other file is replaced", (alice.get_code("bundle", "create", damaged), damaged.read_text()), (1, "notes"))


def probe_transports(cluster, alice, bob, carol):
    # A device uses only TCP for a loopback address.
    run_tool("ip", "address", "add", "10.78.0.1/32", "dev", "lo")
    cluster.relay.host = "0.0.0.0"
    cluster.relay.restart("--https", "10.78.0.1:443")
    cluster.relay.url = cluster.relay.url.replace("0.0.0.0", "10.78.0.1")
    bob.require_success("remote", "set", bob.get_json("remote", "list")["remotes"][0]["name"], "--url", cluster.relay.url)
    for rules in ("udp dport 7440 drop", "tcp dport 7440 drop", "udp dport 7440 drop; tcp dport 7440 drop"):
        content = alice.write_file("a.bin", 300_000)
        alice.require_success("sync")
        run_tool("nft", "-f", "-", input=f"table inet probe {{ chain c {{ type filter hook input priority 0; {rules}; }}; }}".encode())
        cluster.observe("NE-1 a sync finds a protocol", (bob.get_code("sync"), bob.read_file("a.bin") == content), (0, True))
        run_tool("nft", "delete", "table", "inet", "probe")
    result = carol.run("sync", environment={"GANNET_TRANSPORT": "https", "HTTPS_PROXY": "ht tp://user:hunter2@[", "NO_PROXY": ""})
    cluster.observe("NE-2 a malformed proxy", (result.returncode != 0, b"hunter2" in result.stdout + result.stderr), (True, False))
    wrong_pin = re.search("pin=[^&]+", Relay(cluster, "other", 7441).url)[0]
    code = carol.get_code("sync", re.sub("pin=[^&]+", wrong_pin, cluster.relay.url))
    cluster.observe("SE-4 NE-3 a wrong pin", (code, carol.read_file("a.bin")), (1, None))
    for _ in range(20):
        with socket.create_connection(("127.0.0.1", 7440)) as connection:
            connection.sendall(cluster.rng.randbytes(3000))
    cluster.observe("LM-6 the relay serves after malformed input", carol.get_code("sync"), 0)
    cluster.relay.stop()
    portal = subprocess.Popen([sys.executable, "-m", "http.server", "-b", "127.0.0.1", "7440"], stderr=subprocess.DEVNULL, cwd=bob.work)
    wait_until(lambda: b":7440" in run_tool("ss", "-ltn"))
    alice.write_file("b.bin", 9000)
    actual = alice.get_code("sync", "--timeout", 5) != 0, "not_held" in alice.list_problems(), alice.get_json("ban", "list")["bans"]
    cluster.observe("NE-5 a web server in place of the relay", actual, (True, True, []))
    portal.kill()


def probe_metered_links(cluster, alice, bob, carol):
    name = alice.get_json("remote", "list")["remotes"][0]["name"]
    alice.require_success("remote", "set", name, "--upload-limit", "1MB")
    alice.write_file("a.bin", 4_000_000)
    alice.write_file("a.txt", "small")
    begin = time.monotonic()
    alice.require_success("sync")
    cluster.observe("NE-7 an upload limit", time.monotonic() - begin > 3)
    bob.require_success("remote", "set", name, "--operations-only")
    cluster.observe("NE-7 --operations-only", (bob.get_json("sync")["bytes_received"] < 20_000, bob.read_file("a.txt")), (True, b"small"))
    carol.require_success("remote", "set", name, "--daily-budget", "2MB")
    outputs = [carol.get_json("sync") for _ in range(2)]
    actual = sum(output["bytes_received"] for output in outputs) < 2_100_000, outputs[1]["error"]["code"], carol.read_file("a.txt")
    cluster.observe("NE-6 a daily budget", actual, (True, "incomplete", b"small"))


def probe_events(cluster, alice, bob, carol):
    for index in range(4):
        received, sent = bob.write_file(f"bob{index}.bin", 300_000), alice.write_file(f"alice{index}.bin", 3_000_000)
        cluster.sync_devices(bob)
        count = alice.count_events("complete")
        alice.start_daemon()
        assert wait_until(lambda: alice.count_events("complete") > count), "no `complete` event within 30 s"
        alice.stop()
        cluster.relay.restart()
        cluster.sync_devices(carol)
        cluster.observe(
            "ST-9 complete", (carol.read_file(f"alice{index}.bin") == sent, alice.read_file(f"bob{index}.bin") == received), (1, 1)
        )
        for event, writer, reader in (("pushed", alice, bob), ("synced", bob, alice)):
            writer.write_file(path := f"{event}{index}.txt", "x")
            cluster.sync_devices(bob)
            process = subprocess.Popen([alice.binary, "--home", alice.home, "-C", alice.work, "sync", "--events"], stderr=subprocess.PIPE)
            next(line for line in process.stderr if f'"{event}"'.encode() in line)
            process.kill()
            process.wait()
            cluster.relay.restart()
            cluster.sync_devices(bob)
            cluster.observe(f"ST-8 {event}", path in reader.list_paths())


def probe_daemon(cluster, alice, bob, carol):
    cluster.share_files({"a.txt": "one\n"})
    for device in (alice, bob):
        device.start_daemon()
    cluster.observe("DA-2 one daemon per home", alice.get_code("daemon"), 1)
    wait_until(lambda: alice.count_events("complete"))
    alice.write_file(".a.txt.tmp", "one\ntwo\n")
    (alice.work / ".a.txt.tmp").rename(alice.work / "a.txt")
    is_committed = wait_until(lambda: alice.run("cat", "a.txt").stdout == b"one\ntwo\n", 6)
    cluster.observe("DA-3 a save is one version in time", (is_committed, len(alice.get_json("log", "a.txt")["operations"])), (True, 2))
    alice.work.rename(alice.root / "moved")
    bob.write_file("b.txt", "b")
    wait_until(lambda: alice.run("--repository", "work", "cat", "b.txt").stdout)
    time.sleep(3)
    (alice.root / "moved").rename(alice.work)
    cluster.observe("DA-4 a moved directory", (wait_until(lambda: alice.read_file("b.txt"), 10), bob.list_paths()), (1, ["a.txt", "b.txt"]))
    cluster.relay.stop()
    alice.write_file("c.txt", "c")
    time.sleep(6)
    verdicts = [item["verdict"] for item in json.loads(fetch_url(alice.page_url + "/status.json")[1])["repositories"]]
    cluster.observe("DA-7 the page's verdict is not safe with unsent work", verdicts, ["pending"])
    cluster.observe("DA-9 leaving asks first", alice.post_page("leave", repository=cluster.repository_id)[0], 409)
    cluster.relay.restart()
    cluster.observe("DA-5 a remote is retried", wait_until(lambda: bob.read_file("c.txt"), 12))
    origin, url = "/".join(alice.page_url.split("/")[:3]), alice.page_url + "/status.json"
    statuses = [fetch_url(origin + "/status.json")[0], fetch_url(url, headers={"Host": "example.test"})[0]]
    statuses.append(fetch_url(alice.page_url + "/pause", b"is_paused=true", {"Origin": "http://example.test"})[0])
    cluster.observe("DA-8 the page refuses requests", (origin.startswith("http://127.0.0.1:"), min(statuses) >= 400), (True, True))
    parameters = {"creates_directory": "true", "relay_address": cluster.relay.url, "member_name": "alice"}
    cluster.observe("DA-9 no nested repository", alice.post_page("create", directory=alice.work / "inner", **parameters)[0] >= 400)
    alice.post_page("pause", is_paused="true")
    wait_until(lambda: cluster.relay.get_metric("connections") == 1, 10)
    alice.write_file("d.txt", "d")
    actual = [wait_until(lambda: "d.txt" in alice.list_paths()), wait_until(lambda: bob.read_file("d.txt"), 3)]
    alice.post_page("pause", is_paused="false")
    cluster.observe("DA-10 a pause", [*actual, wait_until(lambda: bob.read_file("d.txt"))], [True, False, True])


def probe_discovery(cluster, alice, bob, carol):
    run_tool("ip", "link", "add", "camp0", "type", "veth", "peer", "name", "camp1")
    run_tool("ip", "address", "add", "10.78.0.1/24", "dev", "camp0")
    for interface in ("camp0", "camp1"):
        run_tool("ip", "link", "set", interface, "up")
    cluster.relay.stop()
    for device in (alice, bob, carol):
        device.start_daemon("--listen", "10.78.0.1:0")
    alice.write_file("a.bin", 300_000)
    cluster.observe("DA-6 daemons find each other", wait_until(lambda: bob.read_file("a.bin") and carol.read_file("a.bin")))
    cluster.relay.restart()
    for paused in (alice, bob, carol):
        writer, reader = [device for device in (alice, bob, carol) if device is not paused]
        paused.process.send_signal(signal.SIGSTOP)
        writer.write_file(path := f"{paused.name}.bin", 300_000)
        cluster.observe("SI-2 a site with a paused daemon", wait_until(lambda: reader.read_file(path) and not writer.list_problems()))
        paused.process.send_signal(signal.SIGCONT)


def probe_limits(cluster, alice, bob, carol):
    history = alice.run("export-history").stdout
    for line in ({"path": "../x", "text": "x"}, {"path": ".gannet/x", "text": "x"}, {"path": "x" * 256, "text": "x"}, {"text": "x"}):
        result = alice.apply_lines({"path": "valid.txt", "text": "x"}, line)
        cluster.observe("LM-1 LM-3 an invalid line", (result.returncode, b"line 2" in result.stderr.lower()), (1, True))
    for index in range(3000):
        alice.write_file(f"d/{index}.txt", 200)
    text = alice.get_text("commit", "-m", "x" * 4097)
    cluster.observe("LM-1 a long message", (bool(re.search("4,?096", text)), alice.run("export-history").stdout == history), (True, True))
    operation_count = len(alice.require_success("commit")["operation_ids"])
    cluster.settle_devices()
    cluster.observe("LM-2 a large commit", (operation_count > 1, len(list(bob.work.glob("d/*")))), (True, 3000))
    cluster.observe("ST-5 invalid usage exits 2", alice.get_code("sync", "--no-such-option"), 2)


def probe_sizes(cluster, alice, bob, carol):
    content, growth = cluster.rng.randbytes(100_000), []
    for index, length in enumerate((99_000, 99_010, 99_010)):
        before = cluster.relay.get_metric("block_bytes")
        bob.require_success("init", bob.root / f"r{index}", "--relay", cluster.relay.url)
        (bob.root / f"r{index}/a.bin").write_bytes(content[:length])
        cluster.sync_devices(bob)
        growth.append(cluster.relay.get_metric("block_bytes") - before)
    cluster.observe("SE-6 blocks are padded and not shared", (len(set(growth)), growth[0] > 99_010), (1, True))


def probe_compressed_documents(cluster, alice, bob, carol):
    text = cluster.rng.randbytes(40_000).hex(" ").encode()
    for level in (1, 6, 6, 9, 0):
        text += b" edit"
        with zipfile.ZipFile(output := io.BytesIO(), "w", zipfile.ZIP_DEFLATED, compresslevel=level) as archive:
            archive.writestr("data", text)
        files = {"a.zip": output.getvalue(), "a.gz": gzip.compress(text, level), "b.gz": run_tool("gzip", "-c", input=text)}
        cluster.share_files(files)
        cluster.observe("DL-3 compressed files", [path for path, content in files.items() if bob.read_file(path) != content], [])


def probe_earlier_releases(cluster, alice, bob, carol):
    for variable in ("GANNET_0_2_0", "GANNET_0_3_0"):
        if not os.path.exists(old_binary := os.environ.get(variable, "")):
            continue
        old = cluster.add_member(variable, binary=old_binary)
        contents = [old.write_file(variable, 300_000), alice.write_file("new.bin", 300_000)]
        for device in (old, alice, old, alice):
            device.run("sync")
        cluster.observe("UP-3 releases converge", old.run("export-history").stdout == alice.run("export-history").stdout)
        text = cluster.rng.randbytes(40_000).hex(" ").encode()
        for suffix in (b"", b" edit"):
            [document] = cluster.share_files({variable + ".gz": gzip.compress(text[:500] + suffix + text[500:])})
            code = old.get_code("sync")
        unpushed = old.write_file(variable + ".unpushed", 9000)
        old.run("commit")
        old.binary = alice.binary
        cluster.sync_devices(old, alice)
        actual = [old.read_file(variable), old.read_file("new.bin")] == contents, alice.read_file(variable + ".unpushed") == unpushed
        cluster.observe("UP-1 an upgraded home", (*actual, old.get_code("verify")), (True, True, 0))
        if variable == "GANNET_0_2_0":
            cluster.observe("UP-4 a token delta applies after the upgrade", (code, old.read_file(variable + ".gz") == document), (1, True))
            old.binary = old_binary
            cluster.observe("UP-2 0.2.0 refuses a migrated store", old.get_code("status"), 1)


def probe_demo(cluster, alice, bob, carol):
    cluster.observe("UP-6 gannet demo", alice.get_code("demo", "--relays", 2, environment={"TMPDIR": str(cluster.root)}), 0)
    environment = {"HOME": str(cluster.root), "XDG_CONFIG_HOME": str(cluster.root / "config")}
    alice.run("autostart", "enable", environment=environment)
    entries = [path.read_text() for path in (cluster.root / "config").rglob("*") if path.is_file()]
    cluster.observe("UP-8 autostart registers this home", any(str(alice.home) in entry for entry in entries))


def probe_bindings(cluster, alice, bob, carol):
    if not os.environ.get("GANNET_WHEEL"):
        return
    zipfile.ZipFile(os.environ["GANNET_WHEEL"]).extractall(cluster.root / "wheel")
    sys.path.insert(0, str(cluster.root / "wheel"))
    import gannet

    def create_write(path, content, base=None):
        return gannet.FileWrite(path=path, content=gannet.FileContent.BYTES(content), base_version=base)

    def get_error(function):
        try:
            function()
        except Exception as error:
            return type(error).__name__

    link, secret, home = alice.require_success("invite", "create")["invitation"], gannet.generate_secret(), cluster.root / "tablet"
    cluster.sync_devices(alice)
    [repository] = gannet.Device(str(home), secret).join(link, "tablet")
    cluster.observe(
        "LI-6 no secret in the home", any(secret.encode() in path.read_bytes() for path in home.rglob("*") if path.is_file()), 0
    )
    error = get_error(lambda: repository.apply([create_write("valid", b"x"), create_write("../x", b"x")], ""))
    cluster.observe("LI-1 all items or none", (error, len(repository.list_files())), ("Failed", 0))
    [base] = repository.apply([create_write("a", b"1")], "")
    repository.apply([create_write("a", b"2")], "")
    repository.apply([create_write("a", b"3", base)], "")
    cluster.observe("LI-1 a stale base", len(repository.list_files()), 2)
    subscription, _ = repository.subscribe(), cluster.share_files({"b.bin": 300_000})
    (cancellation := gannet.Cancellation()).cancel()
    cluster.observe("LI-3 a cancelled sync", get_error(lambda: repository.sync(cancellation=cancellation)), "Incomplete")
    asyncio.run(repository.sync_async())
    events = subscription.wait_for_changes(datetime.timedelta(seconds=10))
    cluster.observe("LI-2 LI-3 a subscription", any(event.path == "b.bin" and event.file.is_complete for event in events))
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda index: (repository.apply([create_write(f"t{index}", b"x")], ""), repository.sync()), range(40)))
    cluster.sync_devices(bob)
    cluster.observe("LI-4 threads share a home", len(list(bob.work.glob("t*"))), 40)
    connection = sqlite3.connect(bob.work / "a.db")
    connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE t (a); INSERT INTO t VALUES (1)")
    get_error(gannet.Device(str(bob.home)).find_repository("work").sync)
    cluster.observe("LI-7 the process's own database is not committed", "a.db" in bob.list_paths(), False)
    cluster.relay.stop()
    cluster.observe("LI-5 an unreachable relay", get_error(repository.sync), "Incomplete")


def run_probe(name):
    """Runs one probe as the first process of new namespaces, so that its processes and mounts end with it."""
    if process_id := os.fork():
        return process_id
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET | CLONE_NEWNS | CLONE_NEWPID) == 0, "cannot create the namespaces"
    if process_id := os.fork():
        os._exit(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) & 255)
    try:
        run_tool("mount", "--make-rprivate", "/")
        run_tool("mount", "-t", "proc", "proc", "/proc")
        run_tool("ip", "link", "set", "lo", "up")
        (root := pathlib.Path(options.fault_library).parent / name).mkdir()
        run_tool("mount", "-t", "tmpfs", "-o", "size=2g", "none", root)
        os.dup2(os.open(root / "stdout", os.O_WRONLY | os.O_CREAT), 1)
        cluster = Cluster(root, name, options)
        globals()["probe_" + name](cluster, cluster.alice, cluster.bob, cluster.carol)
    except Exception:
        append_event("harness_error", probe=name, trace=traceback.format_exc()[-1200:])
    os._exit(0)


def append_event(kind, **fields):
    with open(options.record, "a") as file:
        file.write(json.dumps({"kind": kind, **fields}) + "\n")


def wait_for_probe():
    if status := os.wait()[1]:
        append_event("harness_error", trace=f"a probe ended with wait status {status}")


parser = argparse.ArgumentParser()
parser.add_argument("record")
for option_name, default in {"seed": 1, "jobs": 4, "fault_probability": 0.4, "only": ""}.items():
    parser.add_argument("--" + option_name.replace("_", "-"), type=type(default), default=default)
options = parser.parse_args()
names = options.only.split(",") if options.only else [name[6:] for name in globals() if name.startswith("probe_")]
open(options.record, "w").close()
append_event("start", options={**vars(options), "features": "probes"})
with tempfile.TemporaryDirectory(prefix="probes-") as temporary_directory:
    options.fault_library, options.start_time = f"{temporary_directory}/fault.so", time.monotonic()
    run_tool("cc", "-shared", "-fPIC", "-o", options.fault_library, FAULT_SOURCE)
    for probe_index, probe_name in enumerate(names):
        if probe_index >= options.jobs:
            wait_for_probe()
        run_probe(probe_name)
    for _ in names[: options.jobs]:
        wait_for_probe()
append_event("end")
