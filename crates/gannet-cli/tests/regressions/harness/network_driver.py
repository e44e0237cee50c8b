"""Black-box driver. The binary comes from GANNET. Each script runs in its own network and mount namespace."""

import atexit
import contextlib
import ctypes
import fcntl
import hashlib
import heapq
import json
import os
import pathlib
import random
import select
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

BINARY = pathlib.Path(os.environ.get("GANNET", "target/release/gannet")).resolve()
IS_CONTROL = "--control" in sys.argv
CLONE_NEWNET, CLONE_NEWNS = 0x40000000, 0x20000
TUNSETIFF, IFF_TUN_NO_PI, MAX_QUEUE_DELAY_S = 0x400454CA, 0x1001, 0.5
processes, mount_points = [], []


def require(condition, message):
    """Exits with status 2 if a set-up step failed."""
    if not condition:
        print("set-up failed:", message)
        sys.exit(2)


def report_result(expected, actual, is_correct):
    print(f"expected: {expected}\ngot:      {actual}")
    sys.exit(0 if is_correct else 1)


def handle_exception(*exception):
    traceback.print_exception(*exception)
    atexit._run_exitfuncs()
    os._exit(2)


def run_shell(command, prefix=()):
    result = subprocess.run([*prefix, "sh", "-ec", command], capture_output=True, text=True)
    require(result.returncode == 0, f"{command}: {result.stderr}")
    return result.stdout


def set_up():
    require(BINARY.exists(), "GANNET does not name a binary")
    require(ctypes.CDLL(None).unshare(CLONE_NEWNET | CLONE_NEWNS) == 0, "cannot create namespaces")
    run_shell("mount --make-rprivate / && ip link set lo up")
    for name in list(os.environ):
        if name.lower().endswith("_proxy"):
            del os.environ[name]
    root = pathlib.Path(tempfile.mkdtemp(prefix="gannet-"))

    def clean_up():
        for process in processes:
            kill_process(process)
        for path in reversed(mount_points):
            subprocess.run(["umount", "-l", path], capture_output=True)
        if os.environ.get("KEEP_FILES"):
            print("files are in", root)
        else:
            shutil.rmtree(root, ignore_errors=True)
        sys.stdout.flush()

    atexit.register(clean_up)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.excepthook = handle_exception
    return root


def mount_file_system(path, *arguments):
    pathlib.Path(path).mkdir(parents=True, exist_ok=True)
    require(subprocess.run(["mount", *map(str, arguments), path]).returncode == 0, f"cannot mount {path}")
    mount_points.append(path)


def wait_until(predicate, timeout_s, interval_s=0.05):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def spawn_process(arguments, **options):
    process = subprocess.Popen(list(map(str, arguments)), **options)
    processes.append(process)
    return process


def kill_process(process):
    process.kill()
    process.wait()


def get_wire_bytes(interface="lo"):
    """Returns the bytes that `interface` has received."""
    lines = pathlib.Path("/proc/self/net/dev").read_text().splitlines()
    return next(int(line.split(":")[1].split()[0]) for line in lines if line.strip().startswith(interface + ":"))


def replace_authority(url, authority):
    return urllib.parse.urlsplit(url)._replace(netloc=authority).geturl()


def read_file(path):
    try:
        return pathlib.Path(path).read_bytes()
    except OSError:
        return None


class Host:
    """A further network namespace."""

    def __init__(self, name):
        self.name = name
        self.process = spawn_process(["unshare", "-n", "sh", "-c", "ip link set lo up; echo; exec sleep 3600"], stdout=subprocess.PIPE)
        self.process.stdout.readline()
        self.prefix = ("nsenter", "-t", str(self.process.pid), "-n")

    def run_shell(self, command):
        return run_shell(command, self.prefix)

    def add_link(self, address, bridge=None, gateway=None, interface="eth0"):
        """Adds a veth pair, and returns the name of its end in the script's namespace."""
        outer = f"{self.name}-{interface}"
        run_shell(
            f"ip link add {outer} type veth peer name {interface} netns {self.process.pid}; "
            f"ip link set {outer} {f'master {bridge}' if bridge else ''} up"
        )
        self.run_shell(
            f"ip addr add {address} dev {interface}; ip link set {interface} up"
            + (f"; ip route add default via {gateway}" if gateway else "")
        )
        return outer


class Relay:
    def __init__(self, root, name="relay", *extra_arguments, address="127.0.0.1", port=0, host=None):
        self.data, self.identity = root / name, root / f"{name}.identity"
        self.address, self.port, self.extra_arguments = address, port, extra_arguments
        self.prefix, self.log_path = host.prefix if host else (), root / f"{name}.log"
        self.start()

    def start(self):
        with open(self.log_path, "a") as log:
            self.process = spawn_process(
                [
                    *self.prefix,
                    BINARY,
                    "relay",
                    "--data",
                    self.data,
                    "--identity",
                    self.identity,
                    "--listen",
                    f"{self.address}:{self.port}",
                    *self.extra_arguments,
                ],
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )
        self.url = self.process.stdout.readline().strip()
        require(self.url.startswith("gannet://"), f"the relay printed {self.url!r}, expected its URL")
        self.port = urllib.parse.urlsplit(self.url).port

    def stop(self):
        kill_process(self.process)


class Device:
    def __init__(self, root, name, host=None):
        self.name, self.root = name, root / name
        self.home, self.directory = self.root / "home", self.root / "work"
        self.host, self.prefix, self.environment = host, host.prefix if host else (), {}
        self.root.mkdir(exist_ok=True)
        self.key = self.get_json("id")["device_key"]

    def get_options(self):
        return {
            "cwd": self.directory if self.directory.exists() else self.root,
            "env": {**os.environ, "GANNET_HOME": str(self.home), **self.environment},
        }

    def run(self, *arguments, expected=(0,), stdin=b""):
        result = subprocess.run([*self.prefix, BINARY, *map(str, arguments)], input=stdin, capture_output=True, **self.get_options())
        require(
            expected is None or result.returncode in expected,
            f"{self.name}: gannet {arguments[0]} exited {result.returncode}: {result.stderr[-400:]!r} {result.stdout[-400:]!r}",
        )
        return result

    def spawn(self, *arguments, **options):
        defaults = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, **self.get_options()}
        return spawn_process([*self.prefix, BINARY, *arguments], **{**defaults, **options})

    def get_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def get_verdict(self):
        status = self.get_json("status", expected=None)
        return status.get("verdict"), [problem["kind"] for problem in status.get("problems", [])]

    def write_file(self, path, content):
        target = self.directory / path
        target.parent.mkdir(parents=True, exist_ok=True)
        target.write_bytes(content)

    def read_file(self, path):
        return read_file(self.directory / path)

    def get_tree(self):
        return {
            str(path.relative_to(self.directory)): hashlib.sha256(read_file(path) or b"").hexdigest()
            for path in self.directory.rglob("*")
            if ".gannet" not in path.parts and path.is_file()
        }


class Daemon:
    """Runs `gannet daemon --events`, and records the lines of its stderr with their times."""

    def __init__(self, device, *arguments):
        self.lines = []
        self.process = device.spawn(
            "daemon", "--events", *arguments, cwd=device.root, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        threading.Thread(target=self.read_lines, daemon=True).start()

    def read_lines(self):
        for line in self.process.stderr:
            self.lines.append((time.monotonic(), line.rstrip()))

    def list_event_times(self, name, start_time=0):
        return [
            line_time
            for line_time, line in self.lines
            if line_time >= start_time and (f'"event":"{name}"' in line or f'"stage":"{name}"' in line)
        ]

    def wait_for_event(self, name, timeout_s, start_time=0):
        return bool(wait_until(lambda: self.list_event_times(name, start_time), timeout_s, 0.005))

    def get_usage(self):
        directory = pathlib.Path(f"/proc/{self.process.pid}")
        fields = (directory / "stat").read_text().rsplit(")", 1)[1].split()
        return {
            "cpu_s": (int(fields[11]) + int(fields[12])) / 100,
            "thread_count": int(fields[17]),
            "rss_mb": int(fields[21]) * 4096 // 10**6,
            "descriptor_count": len(os.listdir(directory / "fd")),
        }

    def print_log(self, start_time=0):
        for line_time, line in self.lines:
            if line_time >= start_time:
                print(f"  {line_time - self.lines[0][0]:8.3f} {line[:260]}")

    def stop(self):
        kill_process(self.process)


def create_team(root, relay_url, names, hosts=None):
    """Returns the repository URL and one device per name, all members with a working directory."""
    devices = [Device(root, name, host) for name, host in zip(names, hosts or [None] * len(names))]
    creator = devices[0]
    url = creator.get_json("init", creator.directory, "--relay", relay_url)["url"]
    for device in devices[1:]:
        creator.run("member", "add", device.key)
    creator.run("sync")
    for device in devices[1:]:
        device.run("clone", url, device.directory)
    return url, devices


class Uplink:
    """Connects the script's namespace (10.9.0.1) to `host` (10.9.0.2) through two TUN devices.

    The attributes set the one-way delay, jitter, loss, duplication and rate, and may change at any time.
    """

    def __init__(self, host, delay_s=0.1, bytes_per_second=500_000):
        self.delay_s, self.bytes_per_second, self.is_up = delay_s, bytes_per_second, True
        self.jitter_s = self.loss_rate = self.duplication_rate = self.byte_count = 0
        self.should_drop = lambda packet: False
        self.descriptors = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(2)]
        for descriptor, name in zip(self.descriptors, (b"uplink0", b"uplink1")):
            fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name, IFF_TUN_NO_PI))
        run_shell(
            f"ip addr add 10.9.0.1/24 dev uplink0; ip link set uplink0 up; "
            f"ip link set uplink1 netns {host.process.pid}; echo 1 > /proc/sys/net/ipv4/ip_forward"
        )
        host.run_shell("ip addr add 10.9.0.2/24 dev uplink1; ip link set uplink1 up; ip route add default dev uplink1")
        threading.Thread(target=self.forward_packets, daemon=True).start()

    def forward_packets(self):
        queue, free_times = [], [0, 0]
        while True:
            timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else 1
            for descriptor in select.select(self.descriptors, [], [], timeout_s)[0]:
                index, now = self.descriptors.index(descriptor), time.monotonic()
                try:
                    packet = os.read(descriptor, 65536)
                except BlockingIOError:
                    continue
                except OSError:
                    return
                if not self.is_up or free_times[index] > now + MAX_QUEUE_DELAY_S or self.should_drop(packet):
                    continue
                free_times[index] = max(free_times[index], now) + len(packet) / self.bytes_per_second
                self.byte_count += len(packet)
                for _ in range((random.random() >= self.loss_rate) + (random.random() < self.duplication_rate)):
                    arrival_time = free_times[index] + self.delay_s + random.random() * self.jitter_s
                    heapq.heappush(queue, (arrival_time, 1 - index, packet))
            while queue and queue[0][0] <= time.monotonic():
                _, index, packet = heapq.heappop(queue)
                if self.is_up:
                    with contextlib.suppress(OSError):
                        os.write(self.descriptors[index], packet)


def create_local_network(names):
    """Returns one host per name on the bridge `lan`, with the addresses 10.1.0.10 and following."""
    run_shell(
        "ip link add lan type bridge mcast_snooping 0; ip link set lan address 02:00:00:00:00:01; "
        "ip addr add 10.1.0.1/24 dev lan; ip link set lan up"
    )
    hosts = [Host(name) for name in names]
    for index, host in enumerate(hosts):
        host.add_link(f"10.1.0.{10 + index}/24", "lan", "10.1.0.1")
    return hosts


def get_remote_name(device):
    return device.get_json("remote", "list")["remotes"][0]["name"]


def import_bindings():
    """Imports the wheel that GANNET_WHEEL names, or else the installed package `gannet`."""
    if wheel := os.environ.get("GANNET_WHEEL"):
        directory = tempfile.mkdtemp(prefix="gannet-wheel-")
        atexit.register(shutil.rmtree, directory, ignore_errors=True)
        shutil.unpack_archive(wheel, directory, "zip")
        sys.path.insert(0, directory)
    try:
        import gannet
    except ImportError:
        require(False, "set GANNET_WHEEL to the wheel of packaging/build-bindings")
    return gannet
