# Bug: network-3
# Requires: strace
"""A commit of 100 deletions that takes over a minute no longer counts together with the 100 that follow at once.

strace delays its `syncfs` by 61 s, as a busy disk does. --control has no delay.
"""

from network_driver import *

root = set_up()
# A commit calls `syncfs` only while the machine has few dirty pages.
(root / "meminfo").write_text("MemTotal: 8000000 kB\nDirty: 0 kB\nWriteback: 0 kB\n")
subprocess.run(["mount", "--bind", root / "meminfo", "/proc/meminfo"], check=True)
laptop = Device(root, "laptop")
laptop.run("init", laptop.directory)
for index in range(500):
    laptop.write_file(f"{index}.txt", b"%d\n" % index)
laptop.run("commit")
for index in range(100):
    (laptop.directory / f"{index}.txt").unlink()
injection = () if IS_CONTROL else ("-e", "inject=syncfs:delay_exit=61000000:when=1")
laptop.prefix = ("strace", "-f", "-o", root / "strace.log", "-e", "trace=syncfs", *injection)
laptop.run("commit")
require("syncfs(" in (root / "strace.log").read_text(), "the commit did not call syncfs")
laptop.prefix = ()
for index in range(100, 200):
    (laptop.directory / f"{index}.txt").unlink()
status = laptop.run("commit", expected=(0, 1)).returncode
report_result("exit status 1, since 200 deletions need a confirmation", f"exit status {status}", status == 1)
