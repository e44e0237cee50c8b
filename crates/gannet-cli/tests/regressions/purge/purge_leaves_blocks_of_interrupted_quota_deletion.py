# Bug: purge15-3
# Variants: --killed
# Requires: strace
"""A relay at its quota deletes an unfinished upload, and cannot punch the holes. A later purge of that file leaves its blocks in the spool.

With --killed, the relay is killed at its first hole. --control deletes with no fault.
"""

import os
import shlex
import sys

from relay_driver import *

root = set_up()
relay = Relay(root)
recovery = Device(root, "recovery")
_, (admin,) = create_team(root, relay.url, ["admin"], "--recovery-key", recovery.key)


def read_packs():
    return b"".join(path.read_bytes() for path in sorted(relay.data.rglob("*.pack")))


def count_samples():
    packs = read_packs()
    return sum(sample in packs for sample in samples)


# The first file keeps the pack from being truncated. The erasure of the second shows that the purge was applied.
admin.write_file("map.bin", os.urandom(1_000_000))
admin.run("sync")
kept_bytes = relay.get_metric("block_bytes")
admin.write_file("people/list.bin", os.urandom(100_000))
admin.run("sync")
start = len(read_packs())
admin.write_file("people/interviews.bin", os.urandom(6_000_000))
admin.run("commit")
# The upload stays unfinished, since the device loses one block and the working file.
(admin.directory / "people/interviews.bin").unlink()
with max(admin.home.rglob("*.pack"), key=lambda path: path.stat().st_size).open("r+b") as pack:
    pack.seek(-500_000, os.SEEK_END)
    pack.write(bytes(4096))
admin.run("sync", expected=None)
relay.stop()
relay.arguments = ["--repository-quota", "4MB"]
packs = read_packs()
require(len(packs) >= start + 3_000_000, f"the unfinished upload has {len(packs) - start} bytes, expected at least 3 MB")
samples = [packs[offset : offset + 32] for offset in range(start + 250_000, start + 3_000_000, 500_000)]

if not IS_CONTROL:
    fault = "signal=KILL" if "--killed" in sys.argv else "error=EIO"
    paths = [f"-P{path}" for path in relay.data.rglob("*.pack")]
    # With -D, the relay is the process that the harness signals.
    command = ["strace", "-D", "-f", "-o", str(root / "trace"), *paths, "-e", f"inject=fallocate:{fault}", str(BINARY)]
    relay.binary = root / "traced-relay"
    relay.binary.write_text(f'#!/bin/sh\nexec {shlex.join(command)} "$@"\n')
    relay.binary.chmod(0o755)
relay.try_start()
relay.stop()
require(count_samples() == (0 if IS_CONTROL else len(samples)), f"the deletion left {count_samples()} samples: {relay.read_log()[-400:]}")

relay.binary = BINARY
relay.start()
admin.run("purge", "people", "--recovery-home", recovery.home)
admin.run("sync")
require(wait_until(lambda: relay.get_metric("block_bytes") == kept_bytes, 60), "the relay did not apply the purge")
require(wait_until(lambda: packs[start - 50_000 : start - 49_968] not in read_packs(), 60), "the relay did not erase the complete file")
wait_until(lambda: count_samples() == 0, 3)
report_result(count_samples() == 0, "no sample of the purged blocks", f"{count_samples()} of {len(samples)} samples")
