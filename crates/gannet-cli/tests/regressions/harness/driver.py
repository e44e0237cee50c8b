"""Black-box driver. Each script runs in its own network namespace. A failed set-up exits with status 2."""

import asyncio
import atexit
import ctypes
import fcntl
import hashlib
import json
import logging
import os
import pathlib
import re
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

BINARY = pathlib.Path(os.environ.get("GANNET", "target/release/gannet")).resolve()
CLONE_NEWNET, SIOCSIFFLAGS, IFF_UP = 0x40000000, 0x8914, 1
IS_CONTROL = "--control" in sys.argv
CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, id, time);
    if (status == 0 && id == CLOCK_REALTIME) time->tv_sec += atol(getenv("CLOCK_OFFSET_DAYS")) * 86400;
    if (status == 0 && id == CLOCK_BOOTTIME && getenv("UPTIME_OFFSET_DAYS")) time->tv_sec += atol(getenv("UPTIME_OFFSET_DAYS")) * 86400;
    return status;
}
"""
processes = []
logging.getLogger("asyncio").setLevel(logging.CRITICAL)


def require(condition, message):
    if not condition:
        print(f"set-up failed: {message}")
        sys.exit(2)


def isolate_network():
    require(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "cannot create a network namespace")
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def exit_on_exception(*exception):
    traceback.print_exception(*exception)
    sys.exit(2)


def set_up():
    sys.excepthook = exit_on_exception
    require(BINARY.exists(), f"GANNET={BINARY} does not exist")
    isolate_network()
    root = pathlib.Path(tempfile.mkdtemp(prefix="gannet-"))

    def clean_up():
        for process in processes:
            process.kill()
            process.wait()
        shutil.rmtree(root, ignore_errors=True)

    atexit.register(clean_up)
    return root


def build_clock_library(root):
    """Returns a library for LD_PRELOAD that adds CLOCK_OFFSET_DAYS to the real-time clock, and UPTIME_OFFSET_DAYS to the uptime. Requires cc."""
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", root / "clock.so"], input=CLOCK_SOURCE, text=True, check=True)
    return root / "clock.so"


def get_wire_bytes():
    lines = pathlib.Path("/proc/self/net/dev").read_text().splitlines()
    return next(int(line.split(":")[1].split()[0]) for line in lines if line.strip().startswith("lo:"))


def spawn(arguments, **options):
    process = subprocess.Popen([BINARY, *map(str, arguments)], **options)
    processes.append(process)
    return process


def kill(process):
    process.kill()
    process.wait()


def start_server(arguments):
    process = spawn(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    url = process.stdout.readline().strip()
    require(url.startswith("gannet://"), f"server printed {url!r}, expected its URL")
    threading.Thread(target=process.stdout.read, daemon=True).start()
    return process, url


def get_port(url):
    return urllib.parse.urlsplit(url).port


def replace_port(url, port):
    return urllib.parse.urlsplit(url)._replace(netloc=f"127.0.0.1:{port}").geturl()


def restore_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination, symlinks=True)


class Relay:
    def __init__(self, root, name="relay", *extra_arguments):
        self.data, self.identity = root / name, root / f"{name}.identity"
        self.port, self.extra_arguments = 0, extra_arguments
        self.start()

    def start(self):
        self.process, self.url = start_server(
            ["relay", "--data", self.data, "--identity", self.identity, "--listen", f"127.0.0.1:{self.port}", *self.extra_arguments]
        )
        self.port = get_port(self.url)

    def stop(self):
        kill(self.process)


class Device:
    def __init__(self, root, name):
        self.root = root / name
        self.home, self.directory = self.root / "home", self.root / "work"
        self.root.mkdir()
        self.key = self.get_json("id")["device_key"]

    def get_options(self):
        return {"cwd": self.directory if self.directory.exists() else self.root, "env": {**os.environ, "GANNET_HOME": str(self.home)}}

    def run(self, *arguments, expected=(0,), stdin=b"", prefix=()):
        result = subprocess.run([*prefix, BINARY, *map(str, arguments)], input=stdin, capture_output=True, **self.get_options())
        require(
            expected is None or result.returncode in expected,
            f"{self.root.name}: gannet {arguments[0]} exited {result.returncode}: {result.stderr[-600:]!r}",
        )
        return result

    def spawn(self, *arguments):
        return spawn(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **self.get_options())

    def serve(self, port=0):
        return start_server(["--home", self.home, "serve", "--listen", f"127.0.0.1:{port}"])

    def get_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def write(self, path, content):
        target = self.directory / path
        target.parent.mkdir(parents=True, exist_ok=True)
        target.write_bytes(content)

    def get_tree(self):
        return {
            str(path.relative_to(self.directory)): hashlib.sha256(path.read_bytes()).hexdigest()
            for path in self.directory.rglob("*")
            if path.is_file() and ".gannet" not in path.parts
        }

    def has_content(self, content):
        return hashlib.sha256(content).hexdigest() in self.get_tree().values()


def create_team(root, relay_url, names):
    """Returns the repository URL and one device per name, all members with a working directory."""
    devices = [Device(root, name) for name in names]
    creator = devices[0]
    url = creator.get_json("init", creator.directory, "--relay", relay_url)["url"]
    for device in devices[1:]:
        creator.run("member", "add", device.key)
    creator.run("sync")
    for device in devices[1:]:
        device.run("clone", url, device.directory)
    return url, devices


def get_versions(device):
    """Returns sorted (path, digest) pairs. Which concurrent version has the plain name may differ between devices."""
    return sorted((re.sub(r"\.conflict-[^./]*", "", path), digest) for path, digest in device.get_tree().items())


def require_identical(devices):
    histories = {device.run("export-history").stdout for device in devices}
    require(len(histories) == 1 and b"" not in histories, f"{len(histories)} distinct histories, expected 1")
    require(all(get_versions(device) == get_versions(devices[0]) for device in devices), "working directories differ")


def converge(devices):
    for device in devices * 2:
        device.run("sync", expected=(0, 3))
    require_identical(devices)


def encode_operations(rng, count):
    """JSON Lines for `gannet apply`: skewed paths, 32 random bytes of content each."""
    indexes = (int(100_000 ** rng.random()) for _ in range(count))
    return "".join(
        json.dumps(
            {"path": f"surveys/2027/site-{index % 200:04}/transect-{index % 31:02}/obs-{index:06}.json", "text": rng.randbytes(32).hex()}
        )
        + "\n"
        for index in indexes
    ).encode()


def start_delay_proxy(target_port, rtt_s):
    """Forwards TCP and UDP on one port with a fixed delay; a TCP handshake costs one round trip."""
    loop, target = asyncio.new_event_loop(), ("127.0.0.1", target_port)

    async def pump(reader, writer, earliest):
        queue = asyncio.Queue()

        async def deliver():
            while True:
                deadline, data = await queue.get()
                await asyncio.sleep(deadline - time.monotonic())
                if not data:
                    return writer.close()
                writer.write(data)

        task, data = asyncio.ensure_future(deliver()), True
        while data:
            try:
                data = await reader.read(65536)
            except ConnectionError:
                data = b""
            queue.put_nowait((max(time.monotonic(), earliest) + rtt_s / 2, data))
        await task

    async def accept(reader, writer):
        established = time.monotonic() + rtt_s
        try:
            upstream_reader, upstream_writer = await asyncio.open_connection(*target)
        except OSError:
            return writer.close()
        await asyncio.gather(pump(reader, upstream_writer, established), pump(upstream_reader, writer, established))

    server = loop.run_until_complete(asyncio.start_server(accept, "127.0.0.1", 0))
    port, upstreams = server.sockets[0].getsockname()[1], {}
    front = socket.socket(type=socket.SOCK_DGRAM)
    front.bind(("127.0.0.1", port))

    def forward_request():
        data, client = front.recvfrom(65536)
        if client not in upstreams:
            upstream = upstreams[client] = socket.socket(type=socket.SOCK_DGRAM)
            loop.add_reader(upstream, lambda: loop.call_later(rtt_s / 2, front.sendto, upstream.recv(65536), client))
        loop.call_later(rtt_s / 2, upstreams[client].sendto, data, target)

    loop.add_reader(front, forward_request)
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return port
