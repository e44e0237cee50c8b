# Bug: leads-8
# Requires: strace
"""PU-1, PU-8: a relay that is killed between an erasure and its compaction, and restarted with --repair, keeps the purged blocks.

strace kills the relay at its first hole punch or truncation of a pack file. --control restarts it without --repair.
"""

from merge_driver import *

root = create_root()
relay = Relay(root)
(alice,) = create_team(root, relay, {})
alice.write_file("people.bin", os.urandom(3_000_000))
sync_devices(alice)
pack_paths = [path for path in relay.data_directory.rglob("*.pack")]
require_precondition(pack_paths, "the relay has no pack file")
system_calls = "ftruncate,fallocate"
tracer = subprocess.Popen(
    [
        "strace",
        "-f",
        "-o",
        os.devnull,
        "-p",
        str(relay.process.pid),
        *(f"-P{path}" for path in pack_paths),
        f"-etrace={system_calls}",
        f"-einject={system_calls}:signal=KILL",
    ],
    stderr=subprocess.PIPE,
)
processes.append(tracer)
require_precondition(b"attached" in tracer.stderr.readline(), "strace did not attach to the relay")
alice.run_command("purge", "people.bin", "--recovery-home", root / "recovery/home")
sync_devices(alice)
require_precondition(wait_until(lambda: relay.process.poll() is not None, 30), "the relay was not killed")
relay.start_process(*([] if IS_CONTROL else ["--repair"]))
sync_devices(alice, alice)


def get_pack_bytes():
    return sum(path.stat().st_blocks * 512 for path in relay.data_directory.rglob("*.pack"))


if not wait_until(lambda: get_pack_bytes() < 100_000, 10):
    kill_process(relay.process)
    relay.start_process()
    sync_devices(alice)
is_erased = wait_until(lambda: get_pack_bytes() < 100_000, 10)
report_result(
    is_erased,
    "the relay erases the purged 3 MB",
    f"pack_bytes={get_pack_bytes()}, block_bytes={relay.get_block_bytes()}, verdict={alice.get_verdict()}",
)
