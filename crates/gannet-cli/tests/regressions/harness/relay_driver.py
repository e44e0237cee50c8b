"""Black-box driver for the operator reproductions. Each script runs in its own network and mount namespaces."""

import atexit
import ctypes
import fcntl
import hashlib
import json
import os
import pathlib
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
import urllib.request

from driver import start_delay_proxy

BINARY = pathlib.Path(os.environ.get("GANNET", "target/release/gannet")).resolve()
IS_CONTROL = "--control" in sys.argv
CLONE_NEWNET, CLONE_NEWNS, SIOCSIFFLAGS, IFF_UP = 0x40000000, 0x20000, 0x8914, 1
processes, mount_points = [], []


def require(condition, message):
    """Exits with status 2 (set-up failure) unless `condition` holds."""
    if not condition:
        print(f"set-up failed: {message}")
        sys.exit(2)


def report_result(is_correct, expected, actual):
    print(f"expected: {expected}\ngot:      {actual}")
    sys.exit(0 if is_correct else 1)


def handle_exception(*exception):
    traceback.print_exception(*exception)
    atexit._run_exitfuncs()
    sys.stdout.flush()
    os._exit(2)


def set_up():
    """Isolates the process and returns a temporary directory that is deleted at exit."""
    sys.excepthook = handle_exception
    require(BINARY.exists(), f"GANNET={BINARY} does not exist")
    require(ctypes.CDLL(None).unshare(CLONE_NEWNET | CLONE_NEWNS) == 0, "cannot create namespaces")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    for name in list(os.environ):
        if name.lower().endswith("_proxy"):
            del os.environ[name]
    root = pathlib.Path(tempfile.mkdtemp(prefix="gannet-operator-"))

    def clean_up():
        for process in processes:
            process.kill()
            process.wait()
        for path in reversed(mount_points):
            subprocess.run(["umount", "--lazy", path], capture_output=True)
        shutil.rmtree(root, ignore_errors=True)

    atexit.register(clean_up)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    return root


def mount_tmpfs(path, size):
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
    mount_points.append(path)


def mount_directory(source, target):
    source.mkdir(parents=True, exist_ok=True)
    target.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "--bind", source, target], check=True)
    mount_points.append(target)


def unmount_directory(path):
    subprocess.run(["umount", "--lazy", path], check=True)


def wait_until(predicate, timeout_s, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


# The kernel assigns ports from 32768 on, so no other socket in the script's namespace gets one of these.
unassigned_ports = iter(range(20000, 32768))


def find_free_port():
    return next(unassigned_ports)


def back_up_directory(source, destination, *extra_arguments):
    """Runs the rsync command of docs/relay.md and returns its exit status."""
    destination.mkdir(parents=True, exist_ok=True)
    return subprocess.run(
        ["rsync", "-a", "--sparse", "--modify-window=-1", "--exclude", "*.sqlite*", *extra_arguments, f"{source}/", f"{destination}/"]
    ).returncode


def restore_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


class Relay:
    def __init__(self, root, name="relay", *arguments, binary=BINARY):
        self.data, self.identity, self.log_path = root / name, root / f"{name}.identity", root / f"{name}.log"
        self.port, self.metrics_port = 0, find_free_port()
        self.arguments, self.binary = list(arguments), binary
        self.start()

    def try_start(self, *extra_arguments):
        arguments = [
            "relay",
            "--data",
            self.data,
            "--identity",
            self.identity,
            "--listen",
            f"127.0.0.1:{self.port}",
            "--metrics",
            f"127.0.0.1:{self.metrics_port}",
            *self.arguments,
            *extra_arguments,
        ]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen([self.binary, *map(str, arguments)], stdout=subprocess.PIPE, stderr=log, text=True)
        processes.append(self.process)
        url = self.process.stdout.readline().strip()
        if url.startswith("gannet://"):
            self.url, self.port = url, urllib.parse.urlsplit(url).port
        return url.startswith("gannet://")

    def start(self, *extra_arguments):
        require(self.try_start(*extra_arguments), f"the relay printed no URL: {self.read_log()[-400:]}")

    def stop(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.wait()

    def read_log(self):
        return self.log_path.read_text()

    def get_metrics(self):
        with urllib.request.urlopen(f"http://127.0.0.1:{self.metrics_port}/metrics", timeout=20) as response:
            lines = [line.rsplit(" ", 1) for line in response.read().decode().splitlines() if line[0] != "#"]
        return {name.removeprefix("gannet_"): float(value) for name, value in lines}

    def get_metric(self, name):
        """Returns the sum of the metric `name` over all its labels."""
        return int(sum(value for key, value in self.get_metrics().items() if key.split("{")[0] == name))

    def run_command(self, *arguments):
        result = subprocess.run([self.binary, "relay", *map(str, arguments), "--data", self.data, "--json"], capture_output=True)
        require(result.returncode == 0, f"relay {arguments[0]} exited {result.returncode}: {result.stdout[-300:]!r}")
        return json.loads(result.stdout)


class Device:
    def __init__(self, root, name, binary=BINARY):
        self.root, self.binary = root / name, binary
        self.home, self.directory = self.root / "home", self.root / "work"
        self.root.mkdir(exist_ok=True)
        self.key = self.get_json("id")["device_key"]

    def get_options(self):
        return {"cwd": self.directory if self.directory.exists() else self.root, "env": {**os.environ, "GANNET_HOME": str(self.home)}}

    def run(self, *arguments, expected=(0,), stdin=b"", prefix=()):
        result = subprocess.run(
            [*prefix, self.binary, *map(str, arguments)], input=stdin, capture_output=True, timeout=150, **self.get_options()
        )
        require(
            expected is None or result.returncode in expected,
            f"{self.root.name}: gannet {arguments[0]} exited {result.returncode}: {(result.stderr or result.stdout)[-400:]!r}",
        )
        return result

    def spawn(self, *arguments):
        with (self.root / "process.log").open("ab") as log:
            process = subprocess.Popen([self.binary, *map(str, arguments)], stdout=log, stderr=log, **self.get_options())
        processes.append(process)
        return process

    def start_server(self):
        process = subprocess.Popen(
            [self.binary, "serve", "--listen", "127.0.0.1:0"],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
            **self.get_options(),
        )
        processes.append(process)
        return process, process.stdout.readline().strip()

    def get_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def write_file(self, path, content):
        target = self.directory / path
        target.parent.mkdir(parents=True, exist_ok=True)
        target.write_bytes(content)

    def read_file(self, path):
        """Returns the content of the working file at `path`, or None if it is absent."""
        target = self.directory / path
        return target.read_bytes() if target.exists() else None

    def get_tree(self):
        return {
            str(path.relative_to(self.directory)): hashlib.sha256(path.read_bytes()).hexdigest()
            for path in self.directory.rglob("*")
            if path.is_file() and ".gannet" not in path.parts
        }

    def get_verdict(self):
        status = self.get_json("status", expected=None)
        return status.get("verdict"), [problem["kind"] for problem in status.get("problems", [])]


def create_team(root, relay_url, names, *init_arguments, binary=BINARY):
    """Returns the repository URL and one device per name, all members with a working directory."""
    devices = [Device(root, name, binary) for name in names]
    creator = devices[0]
    url = creator.get_json("init", creator.directory, "--relay", relay_url, *init_arguments)["url"]
    for device in devices[1:]:
        creator.run("member", "add", device.key)
    creator.run("sync")
    for device in devices[1:]:
        device.run("clone", url, device.directory)
    return url, devices


def add_member(root, admin, name):
    """Returns a device that `admin` has granted access to and that has not cloned yet."""
    device = Device(root, name)
    admin.run("member", "add", device.key)
    return device


def get_repository_id(repository_url):
    return urllib.parse.urlsplit(repository_url).path.strip("/")


def build_repository_url(relay_url, repository_id):
    parts = urllib.parse.urlsplit(relay_url)
    return parts._replace(path=f"/{repository_id}", query=parts.query.split("&token=")[0]).geturl()


def describe_result(result):
    return f"exit {result.returncode}: {' '.join((result.stdout + result.stderr).decode(errors='replace').split())[-400:]}"
