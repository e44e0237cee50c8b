# Bug: core2-9
# Requires: strace
"""After one failed `open` of an SQLite index, the daemon keeps a read-only connection and never syncs again.

strace makes each thread's first `open` of blocks.sqlite fail with EIO for a moment, and then detaches.
--control leaves out the error. It needs strace.
"""

import os
import shutil
import subprocess
import time

from damage_driver import IS_CONTROL, Daemon, Relay, create_team, get_verdict, report_result, require, set_up, wait_until

require(shutil.which("strace"), "strace is not installed")
root = set_up()
relay = Relay(root)
url, (ann, bob) = create_team(root, relay.url, ["ann", "bob"])
bob.write("first.bin", os.urandom(100_000))
bob.run("sync")
daemon = Daemon(bob)
require(wait_until(lambda: "complete" in daemon.events, 20), "the daemon did not complete its first sync")

if not IS_CONTROL:
    index_path = bob.home / "blocks" / "blocks.sqlite"
    require(index_path.exists(), f"{index_path} does not exist")
    trace_path = root / "trace"
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            trace_path,
            "-p",
            str(daemon.process.pid),
            "-e",
            "trace=openat",
            "-e",
            "inject=openat:error=EIO:when=1",
            "-P",
            index_path,
        ],
        stderr=subprocess.PIPE,
    )
    require(b"attached" in tracer.stderr.readline(), "strace cannot attach to the daemon")
bob.write("second.bin", os.urandom(100_000))
if not IS_CONTROL:
    wait_until(lambda: "INJECTED" in trace_path.read_text(), 8)
    time.sleep(1)
    tracer.terminate()
    tracer.wait()

content = os.urandom(100_000)
bob.write("third.bin", content)


def is_delivered():
    ann.run("sync", expected=(0, 3))
    return ann.has_content(content)


has_arrived = wait_until(is_delivered, 42)
report_result(
    "a later save reaches Ann",
    f"arrived: {has_arrived}, status {get_verdict(bob)}, log {[line[28:100] for line in daemon.lines if 'WARN' in line][-1:]}",
    has_arrived,
)
