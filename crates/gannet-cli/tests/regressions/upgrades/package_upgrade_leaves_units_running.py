# Bug: operator9-8
# Variants: --remove --purge
# Requires: deb-systemd-invoke
"""UP-7: an upgrade of the package leaves the previous release's units running, and so does its removal (--remove).

--purge leaves the links of enabled units. The maintainer scripts run against a mock `systemctl` and a private /run.
--control is a first installation, which starts and stops nothing.
"""

import fnmatch

from relay_driver import *
from systemd_units import PACKAGING_DIRECTORY

RUNNING_UNITS = {("system", "gannet-relay.service"), ("system", "gannet@alice.service"), ("1000@", "gannet.service")}
MOCK_SYSTEMCTL = """#!/bin/sh
case "$*" in
    *--version*) echo 'systemd 252 (252)' ;;
    *list-units*) echo 'user@1000.service loaded active running User Manager for UID 1000' ;;
    *) echo "$*" >> "$DPKG_ROOT/calls" ;;
esac
"""


def run_script(name, *arguments):
    """Runs the maintainer script `name` if the package has it, as dpkg does."""
    path = PACKAGING_DIRECTORY / "debian" / name
    environment = {**os.environ, "PATH": f"{root / 'bin'}:{os.environ['PATH']}", "DPKG_ROOT": str(root)}
    if path.exists():
        subprocess.run([path, *arguments], env=environment, check=True)


def read_actions():
    """Returns (manager, unit, action, whether the manager had been reloaded) for each call that matches RUNNING_UNITS."""
    actions, reloaded_managers = set(), set()
    for line in (root / "calls").read_text().splitlines():
        words = [word for word in line.split() if not word.startswith("--")]
        manager = words.pop(0) if "--machine" in line else "system"
        action, *patterns = words
        if action == "daemon-reload":
            reloaded_managers.add(manager)
        for unit_manager, unit in RUNNING_UNITS:
            if unit_manager == manager and any(fnmatch.fnmatch(unit, pattern) for pattern in patterns):
                actions.add((manager, unit, action, manager in reloaded_managers))
    return actions


root = set_up()
mount_directory(root / "run", pathlib.Path("/run"))
(root / "run/systemd/system").mkdir(parents=True)
(root / "bin").mkdir()
(root / "calls").touch()
for name, content in [("systemctl", MOCK_SYSTEMCTL), ("systemd-sysusers", "#!/bin/sh\n")]:
    (root / "bin" / name).write_text(content)
    (root / "bin" / name).chmod(0o755)
links_directory = root / "etc/systemd/system/multi-user.target.wants"
links_directory.mkdir(parents=True)
links = {"gannet-relay.service": "gannet-relay.service", "gannet@alice.service": "gannet@.service", "ssh.service": "ssh.service"}
for name, target in links.items():
    (links_directory / name).symlink_to(f"/usr/lib/systemd/system/{target}")

expected_links = set(links)
if IS_CONTROL:
    run_script("postinst", "configure", "")
    expected_actions = set()
elif "--remove" in sys.argv or "--purge" in sys.argv:
    run_script("prerm", "remove")
    run_script("postrm", "remove")
    expected_actions = {(*unit, "stop", False) for unit in RUNNING_UNITS}
    if "--purge" in sys.argv:
        run_script("postrm", "purge")
        expected_links = {"ssh.service"}
else:
    run_script("prerm", "upgrade", "0.4.0")
    run_script("postrm", "upgrade", "0.4.0")
    run_script("postinst", "configure", "0.3.0")
    expected_actions = {(*unit, "try-restart", True) for unit in RUNNING_UNITS}
actual, expected = (read_actions(), set(os.listdir(links_directory))), (expected_actions, expected_links)
report_result(actual == expected, f"actions and enabled units {expected}", actual)
