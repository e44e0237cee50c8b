# Bug: storage9-6
# Requires: deb-systemd-invoke
"""UP-7: an upgrade of the package restarts user daemons although `policy-rc.d` forbids it.

postinst runs against a mock `systemctl` and a private /run. With --control, no user manager is running.
"""

from relay_driver import *
from systemd_units import PACKAGING_DIRECTORY

MOCK_SYSTEMCTL = """#!/bin/sh
case "$*" in
    *--version*) echo 'systemd 252 (252)' ;;
    *list-units*) echo "$USER_MANAGERS" ;;
    *) echo "$*" >> "$DPKG_ROOT/calls" ;;
esac
"""

root = set_up()
mount_directory(root / "run", pathlib.Path("/run"))
(root / "run/systemd/system").mkdir(parents=True)
(root / "calls").touch()
programs = {"bin/systemctl": MOCK_SYSTEMCTL, "bin/systemd-sysusers": "#!/bin/sh\n", "usr/sbin/policy-rc.d": "#!/bin/sh\nexit 101\n"}
for name, content in programs.items():
    (root / name).parent.mkdir(parents=True, exist_ok=True)
    (root / name).write_text(content)
    (root / name).chmod(0o755)
user_managers = "" if IS_CONTROL else "user@1000.service loaded active running User Manager for UID 1000"
environment = {**os.environ, "PATH": f"{root / 'bin'}:{os.environ['PATH']}", "DPKG_ROOT": str(root), "USER_MANAGERS": user_managers}
subprocess.run([PACKAGING_DIRECTORY / "debian/postinst", "configure", "0.3.0"], env=environment, check=True)
restarts = [line for line in (root / "calls").read_text().splitlines() if "restart" in line]
report_result(not restarts, "no restart", restarts)
