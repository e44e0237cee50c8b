# Bug: inputs-6
# Requires: setpriv
"""DA-3: one unreadable subdirectory, such as `lost+found` on a drive, makes an idle daemon scan everything every 2 s.

--control makes that directory readable.
"""

from network_driver import *

root = set_up()
laptop = Device(root, "laptop")
laptop.run("init", laptop.directory, "--relay", Relay(root).url)
for index in range(20_000):
    laptop.write_file(f"site-{index % 1000}/{index}.txt", b"%d\n" % index)
laptop.run("sync")
run_shell(f"chmod 755 {root}; chown -R 65534 {laptop.root}; mkdir -m {755 if IS_CONTROL else 700} {laptop.directory}/lost+found")
laptop.prefix = ("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups")
daemon = Daemon(laptop)
require(daemon.wait_for_event("complete", 60), "the daemon did not start; user 65534 must be able to run GANNET")
time.sleep(10)
IN_OPEN, libc = 0x20, ctypes.CDLL(None)
descriptor = libc.inotify_init1(os.O_NONBLOCK)
require(libc.inotify_add_watch(descriptor, bytes(laptop.directory / "site-0"), IN_OPEN) > 0, "cannot add a watch")
initial_cpu_s, active_interval_count = daemon.get_usage()["cpu_s"], 0
for _ in range(15):
    time.sleep(2)
    with contextlib.suppress(BlockingIOError):
        active_interval_count += bool(os.read(descriptor, 65536))
report_result(
    "an idle daemon scans at most every 30 s",
    f"a scan in {active_interval_count} of 15 intervals of 2 s, {daemon.get_usage()['cpu_s'] - initial_cpu_s:.2f} s of CPU time",
    active_interval_count <= 3,
)
