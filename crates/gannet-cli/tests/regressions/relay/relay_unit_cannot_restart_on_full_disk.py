# Bug: operator9-2
# Requires: mkfs.ext4 setpriv
"""RE-1, UP-7: the command of `gannet-relay.service` exits on a full disk, and leaves its `url` file empty.

Root's files have used the reserve of ext4, so the relay's user cannot take the block that it frees by truncating `url`.
--control leaves space.
"""

from relay_driver import *
from systemd_units import get_start_command, read_unit, wait_for_url

USER_ID = 64000


def start_unit():
    """Runs the unit's ExecStart as USER_ID, with the substitutions of systemd."""
    command = get_start_command(read_unit("gannet-relay.service"), program_path)
    environment = {**os.environ, "STATE_DIRECTORY": str(state_directory), "GANNET_OPTIONS": f"--listen 127.0.0.1:{port}"}
    prefix = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    processes.append(subprocess.Popen([*prefix, *command], env=environment, cwd=root, stderr=subprocess.DEVNULL))
    return processes[-1]


root = set_up()
root.chmod(0o755)
image_path, disk_directory, program_path, port = root / "disk.img", root / "disk", root / "gannet", find_free_port()
disk_directory.mkdir()
program_path.touch()
subprocess.run(["mkfs.ext4", "-q", image_path, "64M"], check=True, capture_output=True)
for arguments in (["-o", "loop", image_path, disk_directory], ["--bind", BINARY, program_path]):
    subprocess.run(["mount", *arguments], check=True)
    mount_points.append(arguments[-1])
state_directory = disk_directory / "gannet-relay"
state_directory.mkdir()
os.chown(state_directory, USER_ID, USER_ID)
url_path, relay = state_directory / "url", start_unit()
url = wait_for_url(state_directory)
require(url, "the unit wrote no URL")
_, (author,) = create_team(root, url.strip(), ["author"])
relay.terminate()
relay.wait()
if not IS_CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={disk_directory / 'log'}", "bs=4096"], capture_output=True)
    require(shutil.disk_usage(disk_directory).free == 0, "the disk is not full")
relay = start_unit()
sync = author.spawn("sync", "--wait", "--timeout", 30)
wait_until(lambda: relay.poll() is not None or sync.poll() is not None, 40)
# The relay serves before it prints the URL, and a stop signal is handled only after that.
relay.terminate()
actual = (relay.wait(), url_path.read_text() == url)
report_result(actual == (0, True), "the relay's exit status after SIGTERM, and whether `url` is intact: (0, True)", actual)
