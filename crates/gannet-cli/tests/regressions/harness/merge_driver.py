"""Black-box driver. Each script gets its own network namespace. TRACE=1 prints every command and its output.

Exit status: 0 for correct behavior, 1 while the bug is present, 2 if the set-up failed.
"""

import atexit
import ctypes
import fcntl
import json
import os
import pathlib
import random
import shutil
import socket
import sqlite3
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse

BINARY = pathlib.Path(os.environ.get("GANNET", "target/release/gannet")).resolve()
IS_CONTROL = "--control" in sys.argv
CLONE_NEWNS, CLONE_NEWNET, SIOCSIFFLAGS, IFF_UP = 0x20000, 0x40000000, 0x8914, 1
CSV_BASE = "nest,observer,species,eggs\n" + "".join(f"N{index},km,gannet,{index + 100}\n" for index in range(30))
processes, mount_points = [], []


def exit_on_exception(*exception_info):
    traceback.print_exception(*exception_info)
    sys.exit(2)


sys.excepthook = exit_on_exception


def require_precondition(condition, message):
    if not condition:
        print(f"set-up failed: {message}")
        sys.exit(2)


def report_result(is_correct, expected, actual):
    print(f"expected: {expected}\ngot:      {actual}\n{'PASS' if is_correct else 'FAIL'}")
    sys.exit(0 if is_correct else 1)


def create_root():
    """Enters a new network namespace and returns a temporary directory that is removed at exit."""
    require_precondition(BINARY.exists(), f"GANNET={BINARY} does not exist")
    require_precondition(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed")
    with socket.socket() as control_socket:
        fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    root = pathlib.Path(tempfile.mkdtemp(prefix="gannet-"))

    def release_resources():
        for process in processes:
            kill_process(process)
        for mount_point in mount_points:
            subprocess.run(["umount", mount_point])
        shutil.rmtree(root, ignore_errors=True)

    atexit.register(release_resources)
    return root


def mount_image(mount_point, file_system):
    """Mounts a new 400 MB image of `file_system` ("ntfs" with ignore_case, or "exfat") in a private mount namespace."""
    require_precondition(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
    image_path = mount_point.with_suffix(".img")
    mount_point.mkdir()
    commands = {
        "ntfs": (["mkntfs", "-FQq", image_path], ["lowntfs-3g", "-o", "ignore_case", image_path, mount_point]),
        "exfat": (["mkfs.exfat", image_path], ["mount", "-t", "exfat-fuse", "-o", "loop", image_path, mount_point]),
    }
    for command in (["mount", "--make-rprivate", "/"], ["truncate", "-s", "400M", image_path], *commands[file_system]):
        result = subprocess.run(command, capture_output=True)
        require_precondition(result.returncode == 0, f"{command[0]} exited {result.returncode}: {result.stderr!r}")
    mount_points.append(mount_point)


def kill_process(process):
    process.kill()
    process.wait()


def wait_until(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def replace_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination, symlinks=True)


def run_sql(path, *statements):
    """Runs `statements` in autocommit mode and returns the rows of the last one."""
    connection = sqlite3.connect(path, isolation_level=None)
    rows = [connection.execute(statement).fetchall() for statement in statements][-1]
    connection.close()
    return rows


class Relay:
    METRICS_PORT = 9100

    def __init__(self, root, *arguments):
        self.data_directory, self.log_path = root / "relay", root / "relay.log"
        self.port, self.arguments = 0, arguments
        self.start_process()

    def start_process(self, *extra_arguments):
        command = [
            BINARY,
            "relay",
            "--data",
            self.data_directory,
            "--listen",
            f"127.0.0.1:{self.port}",
            "--metrics",
            f"127.0.0.1:{self.METRICS_PORT}",
            *self.arguments,
            *extra_arguments,
        ]
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log_file, text=True)
        processes.append(self.process)
        self.url = self.process.stdout.readline().strip()
        require_precondition(self.url.startswith("gannet://"), f"the relay printed {self.url!r}, expected its URL")
        self.port = urllib.parse.urlsplit(self.url).port

    def get_block_bytes(self):
        with socket.create_connection(("127.0.0.1", self.METRICS_PORT), timeout=20) as connection:
            connection.sendall(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
            lines = connection.makefile().read().splitlines()
        return sum(int(float(line.split()[-1])) for line in lines if line.startswith(("gannet_block_bytes ", "gannet_block_bytes{")))


class Device:
    def __init__(self, root, name, binary=BINARY):
        self.name, self.root, self.binary = name, root / name, binary
        self.home, self.directory = self.root / "home", self.root / "work"
        self.root.mkdir(exist_ok=True)
        self.key = self.get_json("id")["device_key"]

    def run_command(self, *arguments, expected=(0,), stdin=b"", prefix=()):
        """Runs gannet. An exit status outside `expected` fails the set-up, unless `expected` is None."""
        result = subprocess.run(
            [*prefix, self.binary, *map(str, arguments)],
            input=stdin,
            capture_output=True,
            timeout=90,
            cwd=self.directory if self.directory.exists() else self.root,
            env={**os.environ, "GANNET_HOME": str(self.home)},
        )
        if os.environ.get("TRACE") and not {"--json", "cat", "export-history"} & set(arguments):
            print(f"[{self.name}] gannet", *(str(argument)[:30] for argument in arguments), "->", result.returncode)
            for line in (result.stdout + result.stderr).decode(errors="replace").splitlines():
                print("     ", line[:240])
        require_precondition(
            expected is None or result.returncode in expected,
            f"{self.name}: gannet {arguments[0]} exited {result.returncode}: {(result.stdout + result.stderr)[-300:]!r}",
        )
        return result

    def get_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def get_verdict(self):
        return self.get_json("status")["verdict"]

    def list_conflicts(self):
        return self.get_json("conflicts")["conflicts"]

    def list_files(self):
        paths = (path.relative_to(self.directory) for path in self.directory.rglob("*") if path.is_file())
        return sorted(str(path) for path in paths if path.parts[0] != ".gannet")

    def read_bytes(self, path):
        target = self.directory / path
        return target.read_bytes() if target.is_file() else None

    def read_text(self, path):
        return (self.read_bytes(path) or b"").decode()

    def write_file(self, path, content):
        target = self.directory / path
        target.parent.mkdir(parents=True, exist_ok=True)
        target.write_bytes(content.encode() if isinstance(content, str) else content)

    def append_text(self, path, text):
        self.write_file(path, self.read_text(path) + text)

    def has_text(self, text):
        """Returns whether any working file, conflict copies included, contains `text`."""
        return any(text.encode() in self.read_bytes(path) for path in self.list_files())


def create_team(root, relay, roles, directories=None):
    """Returns the creator `alice` and one device per item of `roles`. The recovery home is root/recovery/home."""
    recovery, creator = Device(root, "recovery"), Device(root, "alice")
    creator.url = creator.get_json(
        "init", creator.directory, "--name", "birds", "--member-name", "alice", "--relay", relay.url, "--recovery-key", recovery.key
    )["url"]
    members = [Device(root, name) for name in roles]
    for member in members:
        creator.run_command("member", "add", member.key, "--name", member.name, "--role", roles[member.name])
    creator.run_command("sync")
    for member in members:
        member.directory = (directories or {}).get(member.name, member.directory)
        member.run_command("clone", creator.url, member.directory)
    return creator, *members


def sync_devices(*devices, expected=(0, 3)):
    for device in devices:
        device.run_command("sync", "--timeout", 30, expected=expected)
