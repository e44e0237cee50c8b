# Bug: inputs-6
"""One directory that the daemon cannot read, such as `lost+found`, makes it scan everything every 2 s (DA-3).

The scans skip the delays of a save, so temporary files that exist for 2 s, below the delay of 3 s, become versions.
The script must run as root, and runs the daemon as user 65534. With --control the directory is absent.
"""

from database_driver import *

USER_ID = 65534
root, alice, bob = create_pair()
root.chmod(0o755)
binary = shutil.copy(BINARY, root / "gannet")
subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", alice.root], check=True)
if not IS_CONTROL:
    (alice.directory / "lost+found").mkdir(0o700)
daemon = subprocess.Popen(
    [binary, "daemon"],
    user=USER_ID,
    group=USER_ID,
    extra_groups=[],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
    **alice.get_options(),
)
processes.append(daemon)
time.sleep(4)
for index in range(6):
    alice.write(f"report-{index}.tmp", b"draft %d\n" % index)
    time.sleep(2)
    (alice.directory / f"report-{index}.tmp").rename(alice.directory / f"report-{index}.txt")
    time.sleep(2.3)
time.sleep(4)
bob.run("sync")
require((bob.directory / "report-5.txt").exists(), "the daemon did not sync report-5.txt")
log = bob.run("log").stdout.decode()
count = sum(f"report-{index}.tmp" in log for index in range(6))
report_result("0 of 6 temporary files in the history", f"{count} of 6", count == 0)
