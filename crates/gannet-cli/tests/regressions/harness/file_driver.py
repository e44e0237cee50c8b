"""Black-box driver for the binary in GANNET. Each script runs in its own network namespace.

Exit status of a script: 0 if the behavior is correct, 1 if the bug is present, 2 if the set-up failed.
"""

import atexit
import contextlib
import ctypes
import fcntl
import json
import os
import pathlib
import shutil
import socket
import sqlite3
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.parse
import urllib.request

BINARY = pathlib.Path(os.environ.get("GANNET", "target/release/gannet")).resolve()
IS_CONTROL = "--control" in sys.argv
CLONE_NEWNS, CLONE_NEWNET, SIOCSIFFLAGS, IFF_UP = 0x20000, 0x40000000, 0x8914, 1
COMMAND_TIMEOUT_S = 120
processes, mount_points = [], []


class SetUpError(Exception):
    """A step before the checked behavior failed."""


def handle_exception(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    atexit._run_exitfuncs()
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = handle_exception


def require_condition(condition, message):
    if not condition:
        raise SetUpError(message)


def create_root(has_mounts=False):
    """Enters new namespaces and returns a temporary directory that is removed at exit."""
    require_condition(BINARY.exists(), f"GANNET={BINARY} does not exist")
    flags = CLONE_NEWNET | (CLONE_NEWNS if has_mounts else 0)
    require_condition(ctypes.CDLL(None).unshare(flags) == 0, f"unshare({flags:#x}) failed")
    if has_mounts:
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    root = pathlib.Path(tempfile.mkdtemp(prefix="known-"))

    def remove_root():
        for process in processes:
            kill_process(process)
        for mount_point in reversed(mount_points):
            subprocess.run(["umount", "--lazy", mount_point], capture_output=True)
        if not os.environ.get("KEEP_ROOT"):
            shutil.rmtree(root, ignore_errors=True)

    atexit.register(remove_root)
    return root


def mount_tmpfs(path, options):
    """Requires create_root(has_mounts=True)."""
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", path], check=True)
    mount_points.append(path)


def mount_btrfs(path, size_mib=512):
    """Mounts a new sparse Btrfs image at path. Requires mkfs.btrfs and create_root(has_mounts=True)."""
    path.mkdir(parents=True, exist_ok=True)
    image_path = path.with_suffix(".img")
    with open(image_path, "wb") as image:
        image.truncate(size_mib << 20)
    subprocess.run(["mkfs.btrfs", "-q", "-m", "single", image_path], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image_path, path], check=True)
    mount_points.append(path)


def mount_exfat(path, size_mib=1024):
    """Mounts a new sparse exFAT image at path. Requires exfat-fuse and create_root(has_mounts=True)."""
    path.mkdir(parents=True, exist_ok=True)
    image_path = path.with_suffix(".img")
    with open(image_path, "wb") as image:
        image.truncate(size_mib << 20)
    subprocess.run(["mkfs.exfat", image_path], check=True, capture_output=True)
    loop_device = subprocess.check_output(["losetup", "--find", "--show", image_path], text=True).strip()
    try:
        subprocess.run(["mount.exfat-fuse", loop_device, path], check=True, capture_output=True)
        mount_points.append(path)
    finally:
        # A loop device that is in use is detached at its last close.
        subprocess.run(["losetup", "--detach", loop_device], check=True)


def spawn_process(arguments, **options):
    process = subprocess.Popen(list(map(str, arguments)), **options)
    processes.append(process)
    return process


def kill_process(process):
    process.kill()
    process.wait()


def wait_until(predicate, timeout_s):
    """Returns whether predicate() became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def run_sql(path, *statements):
    """Runs statements in autocommit mode on one new connection, and returns the rows of the last."""
    with contextlib.closing(sqlite3.connect(path, isolation_level=None, timeout=30)) as connection:
        return [connection.execute(statement).fetchall() for statement in statements][-1]


def save_by_rename(path, content):
    """Saves as an editor does: writes a temporary file, and renames it over path."""
    temporary_path = path.with_name(f"{path.name}.tmp")
    temporary_path.write_bytes(content)
    temporary_path.rename(path)


def report_result(is_correct, expected, actual):
    print(f"expected: {expected}\ngot:      {actual}\n{'PASS' if is_correct else 'FAIL'}")
    sys.exit(0 if is_correct else 1)


class Relay:
    def __init__(self, root, name="relay", *arguments):
        self.data, self.identity, self.port = root / name, root / f"{name}.identity", 0
        self.start_process(*arguments)

    def start_process(self, *arguments):
        self.process = spawn_process(
            [BINARY, "relay", "--data", self.data, "--identity", self.identity, "--listen", f"127.0.0.1:{self.port}", *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        self.url = self.process.stdout.readline().strip()
        require_condition(self.url.startswith("gannet://"), f"the relay printed {self.url!r}, expected its URL")
        threading.Thread(target=self.process.stdout.read, daemon=True).start()
        self.port = urllib.parse.urlsplit(self.url).port


class Device:
    def __init__(self, root, name):
        self.name, self.root = name, root / name
        self.home, self.directory, self.log_path = self.root / "home", self.root / "work", self.root / "daemon.log"
        self.page_url = None
        self.root.mkdir(exist_ok=True)
        self.key = self.get_json("id")["device_key"]

    def get_options(self):
        return {"cwd": self.directory if self.directory.exists() else self.root, "env": {**os.environ, "GANNET_HOME": str(self.home)}}

    def run_command(self, *arguments, expected=(0,), stdin=b"", prefix=()):
        result = subprocess.run(
            [*prefix, BINARY, *map(str, arguments)], input=stdin, capture_output=True, timeout=COMMAND_TIMEOUT_S, **self.get_options()
        )
        result.text = (result.stdout + result.stderr).decode(errors="replace").strip()
        require_condition(
            expected is None or result.returncode in expected,
            f"{self.name}: gannet {arguments} exited with {result.returncode}: {result.text[-600:]}",
        )
        return result

    def get_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def get_status(self):
        """Returns the verdict and the kinds of the problems."""
        status = self.get_json("status", expected=None)
        return status["verdict"], [problem["kind"] for problem in status["problems"]]

    def start_daemon(self, *arguments):
        with open(self.log_path, "ab") as log:
            self.daemon = spawn_process(
                [BINARY, "daemon", "--events", "--no-discovery", *arguments],
                stdout=log,
                stderr=log,
                **{**self.get_options(), "cwd": self.root},
            )

    def call_page(self, method, resource, /, **parameters):
        """Calls the HTTP API of this device's running daemon. Returns the status code and the decoded body."""
        if self.page_url is None:
            require_condition(
                wait_until(lambda: self.run_command("status-page", expected=None).returncode == 0, 30),
                f"{self.name}: the daemon has no status page after 30 s",
            )
            self.page_url = self.run_command("status-page").stdout.decode().strip().rstrip("/")
        url = f"{self.page_url}/{resource}"
        query = urllib.parse.urlencode(parameters)
        request = urllib.request.Request(f"{url}?{query}") if method == "GET" else urllib.request.Request(url, query.encode())
        try:
            response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=COMMAND_TIMEOUT_S)
        except urllib.error.HTTPError as error:
            response = error
        body = response.read().decode()
        return response.status, json.loads(body) if response.status == 200 else body

    def list_repositories(self):
        return self.get_json("repositories")["repositories"]

    def list_conflicts(self):
        return self.get_json("conflicts")["conflicts"]

    def count_events(self, name):
        return self.log_path.read_text(errors="replace").count(f'"event":"{name}"')

    def write_file(self, path, content):
        target = self.directory / path
        target.parent.mkdir(parents=True, exist_ok=True)
        target.write_bytes(content.encode() if isinstance(content, str) else content)

    def read_file(self, path):
        """Returns None if path is absent."""
        try:
            return (self.directory / path).read_bytes()
        except (FileNotFoundError, NotADirectoryError, IsADirectoryError):
            return None

    def list_files(self):
        paths = []
        for parent, directory_names, file_names in os.walk(self.directory):
            directory_names[:] = [name for name in directory_names if name != ".gannet"]
            paths += [os.path.relpath(os.path.join(parent, name), self.directory) for name in file_names]
        return sorted(paths)

    def read_files(self):
        return {path: self.read_file(path) for path in self.list_files()}


def create_team(root, relay, names):
    """Returns one device per name. All are members of one new repository, with a working directory."""
    devices = [Device(root, name) for name in names]
    creator = devices[0]
    url = creator.get_json("init", creator.directory, "--relay", relay.url)["url"]
    for device in devices[1:]:
        creator.run_command("member", "add", device.key)
    creator.run_command("sync")
    for device in devices[1:]:
        device.run_command("clone", url, device.directory)
    for device in devices:
        device.repository_url = url
    return devices


def sync_devices(*devices, expected=(0,)):
    for device in devices:
        device.run_command("sync", expected=expected)
