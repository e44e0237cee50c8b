# Bug: known-B15
# Requires: strace
"""WD-8, OF-3: a store through a shared mapping, between the inspection of a database and its patch, is overwritten.

Requires strace, which only delays the calls that open the database. A store to a dirty page changes no metadata, so
apply_patch reuses the segment hashes of the inspection. tmpfs keeps writeback from cleaning the page. The store takes no
SQLite lock, and SQLite's default build never writes through a mapping. --control makes the store with pwrite.
"""

import mmap
import signal

from file_driver import *

root = create_root(has_mounts=True)
relay = Relay(root)
mount_tmpfs(root / "alice", "size=600m")
alice, bob = create_team(root, relay, ["alice", "bob"])
database_path, trace_path = alice.directory.resolve() / "nests.db", root / "sync.trace"
run_sql(
    database_path,
    "create table photos(data)",
    "insert into photos values (randomblob(300000))",
    "create table nests(id integer primary key, species, eggs)",
    "insert into nests values (1, 'UNCHECKED', 1), (2, 'shag', 3)",
    "insert into photos values (randomblob(300000))",
)
sync_devices(alice, bob)
run_sql(bob.directory / "nests.db", "update nests set eggs = 4 where id = 2")
sync_devices(bob)

trace_path.touch()
with open(database_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
    offset = mapping.find(b"UNCHECKED")
    mapping[offset : offset + 9] = b"UNCHECKED"
    relay.process.send_signal(signal.SIGSTOP)
    sync = spawn_process(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            trace_path,
            "-e",
            "trace=open,openat",
            "-e",
            "inject=open,openat:delay_enter=700000",
            "-P",
            database_path,
            BINARY,
            "sync",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        **alice.get_options(),
    )
    # The inspection hashes the file only if its metadata has changed since the sync's commit.
    time.sleep(3)
    os.utime(database_path)
    time.sleep(0.2)
    relay.process.send_signal(signal.SIGCONT)
    # The first writable connection probes the lock, and the second applies the patch.
    wait_until(lambda: sync.poll() is not None or trace_path.read_text().count("O_RDWR") >= 2, 40)
    if IS_CONTROL:
        os.pwrite(file.fileno(), b"CORRECTED", offset)
    else:
        mapping[offset : offset + 9] = b"CORRECTED"
    mapping.flush()
    sync.wait(COMMAND_TIMEOUT_S)
sync_devices(alice, bob)

has_survived = any(b"CORRECTED" in content for content in alice.read_files().values())
report_result(has_survived, "the store survives", f"it survives: {has_survived}; files {alice.list_files()}, status {alice.get_status()}")
