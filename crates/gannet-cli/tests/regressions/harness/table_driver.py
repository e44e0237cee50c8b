"""Runs Gannet processes in a new network namespace. The environment variable GANNET names the binary.

A script exits with status 0 if every check passes, 1 if a check fails, and 2 if its setup fails.
With `--control`, it omits the trigger.
"""

import atexit
import ctypes
import fcntl
import json
import os
import pathlib
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import traceback

BINARY = pathlib.Path(os.environ.get("GANNET", "target/release/gannet")).resolve()
IS_CONTROL = "--control" in sys.argv[1:]
CLONE_NEWNET, SIOCSIFFLAGS, IFF_UP = 0x40000000, 0x8914, 1
processes, check_results = [], []


def handle_exception(*exception_info):
    traceback.print_exception(*exception_info)
    sys.exit(2)


sys.excepthook = handle_exception


def require_precondition(condition, message):
    if not condition:
        print(f"setup failed: {message}")
        sys.exit(2)


def isolate_network():
    require_precondition(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed")
    with socket.socket() as control_socket:
        fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def create_root_directory():
    root_directory = pathlib.Path(tempfile.mkdtemp(prefix="gannet-"))

    def release_resources():
        for process in processes:
            process.kill()
            process.wait()
        shutil.rmtree(root_directory, ignore_errors=True)

    atexit.register(release_resources)
    return root_directory


def start_relay(root_directory, relay_arguments):
    """Returns the URL of a new relay on loopback."""
    process = subprocess.Popen(
        [BINARY, "relay", "--data", root_directory / "relay", "--listen", "127.0.0.1:0", *relay_arguments],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    processes.append(process)
    relay_url = process.stdout.readline().strip()
    require_precondition(relay_url.startswith("gannet://"), f"the relay printed {relay_url!r}, expected its URL")
    threading.Thread(target=process.stdout.read, daemon=True).start()
    return relay_url


class Device:
    def __init__(self, root_directory, name):
        self.name, self.root_directory = name, root_directory / name
        self.home_directory, self.working_directory = self.root_directory / "home", self.root_directory / "survey"
        self.root_directory.mkdir()
        self.key = self.get_json("id")["device_key"]

    def run_command(self, *arguments, expected_statuses=(0,), environment=None):
        result = subprocess.run(
            [BINARY, *map(str, arguments)],
            input="",
            capture_output=True,
            text=True,
            timeout=120,
            cwd=self.working_directory if self.working_directory.exists() else self.root_directory,
            env={**os.environ, "GANNET_HOME": str(self.home_directory), **(environment or {})},
        )
        require_precondition(
            result.returncode in expected_statuses,
            f"{self.name}: gannet {arguments[0]} exited with status {result.returncode}: {result.stderr}",
        )
        return result

    def get_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json", expected_statuses=(0, 1, 3)).stdout)

    def get_verdict(self):
        return self.get_json("status")["verdict"]

    def read_file(self, path):
        return (self.working_directory / path).read_bytes().decode()

    def write_file(self, path, text):
        (self.working_directory / path).write_bytes(text.encode())

    def append_text(self, path, text):
        self.write_file(path, self.read_file(path) + text)

    def has_conflict_copy(self, path):
        return any(self.working_directory.glob(f"{pathlib.Path(path).stem}.conflict-*"))


class Team:
    """One relay and one repository, with the admin `alice` and the writer `bob`."""

    def __init__(self, relay_arguments=()):
        require_precondition(BINARY.is_file(), f"GANNET={BINARY} is not a file")
        isolate_network()
        self.root_directory = create_root_directory()
        relay_url = start_relay(self.root_directory, relay_arguments)
        self.alice = Device(self.root_directory, "alice")
        self.repository_url = self.alice.get_json("init", self.alice.working_directory, "--relay", relay_url)["url"]
        self.devices = [self.alice]
        self.bob = self.add_device("bob")

    def add_device(self, name):
        device = Device(self.root_directory, name)
        self.alice.run_command("member", "add", device.key)
        self.alice.run_command("sync")
        device.run_command("clone", self.repository_url, device.working_directory, expected_statuses=(0, 3))
        self.devices.append(device)
        return device

    def sync_devices(self):
        """Commits on every device first, so that pending edits are concurrent. Then syncs each device twice."""
        for device in self.devices:
            device.run_command("commit")
        for device in self.devices * 2:
            device.run_command("sync", expected_statuses=(0, 3))

    def sync_concurrent_edits(self, path, base_text, alice_text, bob_text):
        """Syncs `base_text` as `path`, and then `alice_text` and `bob_text` as concurrent versions of it."""
        self.alice.write_file(path, base_text)
        self.sync_devices()
        for device, text in ((self.alice, alice_text), (self.bob, bob_text)):
            require_precondition(device.read_file(path) == base_text, f"{device.name} lacks the base version of {path}")
            device.write_file(path, text)
        self.sync_devices()


def check_equal(label, expected, actual):
    check_results.append(expected == actual)
    print(f"{'PASS' if expected == actual else 'FAIL'}: {label}\n  expected: {expected}\n  got:      {actual}")


def check_merge(device, path, label, expected, get_actual):
    """Passes if `device` has a conflict copy of `path`, or if `get_actual()` equals `expected`."""
    if device.has_conflict_copy(path):
        check_results.append(True)
        print(f"PASS: {path}: {label}\n  expected: a conflict, or {expected}\n  got:      a conflict")
    else:
        check_equal(f"{path}: {label} (no conflict, verdict={device.get_verdict()})", expected, get_actual())


def report_result():
    sys.exit(0 if all(check_results) else 1)
