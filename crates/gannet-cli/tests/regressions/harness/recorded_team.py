"""A repository from recorded bundles, whose increments hold the operations of a mock member.

`base.bundle` has the members alice (creator), bob, mock-writer and mock-reader, a recovery key, and `data.bin`.
The secrets below exist only for these bundles. The docstring of each script describes the operations of its increment.
"""

import random

from database_driver import *

SECRETS = {
    "alice": "gannet-secret-1-0101010101010101010101010101010101010101010101010101010101010101e97d41b3",
    "bob": "gannet-secret-1-0202020202020202020202020202020202020202020202020202020202020202890fda1d",
    "recovery": "gannet-secret-1-03030303030303030303030303030303030303030303030303030303030303039fcd9ee2",
}
RELAY_IDENTITY = f'format_version = 1\ntransport_seed = "{"11" * 32}"\ntoken = "{"22" * 16}"\nticket_key = "{"33" * 32}"\n'


def generate_base_content():
    """Returns the content of `data.bin`: several distinct chunks that compress well."""
    return b"".join(random.Random(index).randbytes(1024) * 1024 for index in range(3))


def get_bundle_path(name):
    return pathlib.Path(__file__).resolve().parent / "bundles" / f"{name}.bundle"


class RecordedDevice(Device):
    def __init__(self, root, name):
        self.root = root / name
        self.home, self.directory = self.root / "home", self.root / "work"
        self.home.mkdir(mode=0o700, parents=True)
        self.directory.mkdir()
        (self.home / "device.key").touch(mode=0o600)
        (self.home / "device.key").write_text(SECRETS[name] + "\n")
        self.key = self.get_json("id")["device_key"]

    def apply_bundle(self, name):
        """A refusal of the mock's operations is a correct result."""
        require(get_bundle_path(name).exists(), f"{get_bundle_path(name)} does not exist")
        self.run("bundle", "apply", get_bundle_path(name), expected=(0,) if name == "base" else (0, 1, 3))


def start_recorded_relay(root):
    (root / "relay.identity").write_text(RELAY_IDENTITY)
    return Relay(root)


def create_recorded_team():
    """Returns the temporary root, and alice and bob with the base bundle, synced through a relay."""
    root = set_up()
    relay, devices = start_recorded_relay(root), [RecordedDevice(root, name) for name in ("alice", "bob")]
    for device in devices:
        device.apply_bundle("base")
        device.run("remote", "add", relay.url)
        device.run("sync")
    return root, *devices


def get_verdict(device):
    return device.get_json("status")["verdict"]
