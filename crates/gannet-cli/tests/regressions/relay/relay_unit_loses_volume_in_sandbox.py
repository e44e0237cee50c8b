# Bug: operator9-7
# Variants: --home
# Requires: unshare
"""RE-1, UP-7: under `gannet-relay.service`, the blocks of a volume below /var/tmp are deleted at each stop.

--home: a volume below /home cannot be used. Each start mounts over the volume's parent, which stands for that directory,
what systemd mounts for `PrivateTmp=` or `ProtectHome=`. --control gives the volume a path that neither setting affects.
"""

from relay_driver import *
from systemd_units import get_start_command, read_unit, wait_for_url

SETTING, MOUNT_OPTIONS = ("ProtectHome", "ro") if "--home" in sys.argv else ("PrivateTmp", "rw")


def start_unit():
    """Returns the unit's process and its URL, which is None if the relay did not start."""
    unit = read_unit("gannet-relay.service")
    command = get_start_command(unit, BINARY)
    if unit.get(SETTING, "false") not in ("false", "no") and not IS_CONTROL:
        script = f'mount -t tmpfs -o {MOUNT_OPTIONS} tmpfs "$0" && exec "$@"'
        command = ["unshare", "--mount", "sh", "-c", script, volume.parent, *command]
    options = f"--listen 127.0.0.1:{port} --volume {volume}"
    (state_directory / "url").unlink(missing_ok=True)
    processes.append(subprocess.Popen(command, env={**os.environ, "STATE_DIRECTORY": str(state_directory), "GANNET_OPTIONS": options}))
    return processes[-1], wait_for_url(state_directory)


root = set_up()
state_directory, volume, port = root / "state", root / "parent/volume", find_free_port()
state_directory.mkdir()
volume.mkdir(parents=True)
relay, url = start_unit()
if url is None:
    report_result(False, "the relay starts", f"exit status {relay.poll()}")
repository_url, (author,) = create_team(root, url.strip(), ["author"])
reader = add_member(root, author, "reader")
content = os.urandom(1_000_000)
author.write_file("survey.bin", content)
author.run("sync")
relay.terminate()
relay.wait()
require(start_unit()[1], "the relay did not restart")
result = reader.run("clone", repository_url, reader.directory, expected=None)
report_result(reader.read_file("survey.bin") == content, "a clone after the restart has the acknowledged file", describe_result(result))
