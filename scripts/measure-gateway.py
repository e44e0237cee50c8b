"""Measures the gateway on loopback: listings of unfetched files, downloads, uploads and the daemon's memory.

Usage: measure-gateway.py GANNET_BINARY [--directory DIR]. It needs curl, and checks every answer.
"""

import argparse
import hashlib
import json
import os
import random
import re
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

DIRECTORY_COUNT, FILES_PER_DIRECTORY = 100, 1000
LARGE_FILE_MEGABYTES = 1000
QFIELD_PROPERTIES = '<propfind xmlns="DAV:"><prop><getlastmodified/><getcontentlength/><resourcetype/></prop></propfind>'


class Camp:
    """A relay, an office with the files, and a laptop that has none of their content."""

    def __init__(self, binary: Path, root: Path, stack: ExitStack) -> None:
        self.binary, self.root, self.stack = binary, root, stack
        self.output = root / "response"
        relay = self.spawn(
            "relay",
            "relay",
            "--data",
            str(root / "relay-data"),
            "--listen",
            "127.0.0.1:0",
        )
        assert relay.stdout
        options = ["--name", "survey", "--relay", relay.stdout.readline().strip()]
        url = self.run("office", "init", str(root / "office-files"), *options)["url"]
        self.run(
            "office",
            "-C",
            str(root / "office-files"),
            "member",
            "add",
            self.run("laptop", "id")["device_key"],
        )
        for index in range(DIRECTORY_COUNT * FILES_PER_DIRECTORY):
            path = root / "office-files" / format_path(index)
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(create_content(index))
        self.run("office", "sync", "--all")
        self.run("laptop", "clone", url, str(root / "laptop-files"), "--no-content")
        self.password = self.run("laptop", "gateway", "add", "client", "survey")[
            "password"
        ]
        self.start_daemon()

    def run(self, home: str, *arguments: str) -> dict[str, str]:
        command = [
            str(self.binary),
            "--home",
            str(self.root / home),
            "--json",
            *arguments,
        ]
        return dict(
            json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL))
        )

    def spawn(self, home: str, *arguments: str) -> "subprocess.Popen[str]":
        command = [str(self.binary), "--home", str(self.root / home), *arguments]
        with (self.root / f"{home}.log").open("w") as log:
            process = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=log, text=True
            )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def start_daemon(self) -> None:
        self.daemon = self.spawn("laptop", "daemon", "--gateway", "127.0.0.1:0")
        while not (
            match := re.search(
                r"Gateway: (\S+)", (self.root / "laptop.log").read_text()
            )
        ):
            time.sleep(0.1)
        self.url = match[1] + "survey/"
        time.sleep(2)

    def request(
        self, path: str, expected_status: int, *options: str, output: str = ""
    ) -> float:
        """Returns the seconds that curl took, without its start."""
        command = [
            "curl",
            "-s",
            "--noproxy",
            "*",
            "-u",
            f"client:{self.password}",
            "-o",
            output or str(self.output),
        ]
        command += ["-w", "%{http_code} %{time_total}", *options, self.url + path]
        status, seconds = subprocess.check_output(command, text=True).split()
        assert int(status) == expected_status, (path, status)
        return float(seconds)

    def list_directory(
        self, path: str, entry_count: int, *options: str, depth: str = "1"
    ) -> float:
        seconds = self.request(
            path, 207, "-X", "PROPFIND", "-H", f"Depth: {depth}", *options
        )
        assert self.output.read_text().count("<D:response>") == entry_count + 1
        return seconds

    def read_memory_megabytes(self, field: str) -> int:
        return (
            int(
                re.findall(
                    rf"{field}:\s+(\d+)",
                    Path(f"/proc/{self.daemon.pid}/status").read_text(),
                )[0]
            )
            // 1000
        )

    def reset_peak_memory(self) -> int:
        Path(f"/proc/{self.daemon.pid}/clear_refs").write_text("5")
        return self.read_memory_megabytes("VmRSS")


def format_path(index: int) -> str:
    return f"plot-{index // FILES_PER_DIRECTORY:03}/IMG_{index:06}.JPG"


def create_content(index: int) -> bytes:
    return random.Random(index).randbytes(4200)


def hash_file(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def print_times(label: str, times: list[float]) -> None:
    print(
        f"{label}: median {1000 * statistics.median(times):.1f} ms, max {1000 * max(times):.1f} ms of {len(times)}"
    )


def measure_listings(camp: Camp) -> None:
    paths = [f"plot-{index:03}/" for index in range(DIRECTORY_COUNT)]
    print_times(
        "root of 100,000 files",
        [camp.list_directory("", DIRECTORY_COUNT) for _ in range(10)],
    )
    print_times(
        "1,000 entries, all properties",
        [camp.list_directory(path, FILES_PER_DIRECTORY) for path in paths[::2]],
    )
    times = [
        camp.list_directory(path, FILES_PER_DIRECTORY, "-d", QFIELD_PROPERTIES)
        for path in paths[1::2]
    ]
    print_times("1,000 entries, QField's properties", times)
    count = DIRECTORY_COUNT * (FILES_PER_DIRECTORY + 1)
    print_times(
        "whole tree",
        [camp.list_directory("", count, "-d", QFIELD_PROPERTIES, depth="infinity")],
    )
    times = []
    for index in random.Random(0).sample(
        range(DIRECTORY_COUNT * FILES_PER_DIRECTORY), 10
    ):
        times.append(camp.request(format_path(index), 200))
        assert camp.output.read_bytes() == create_content(index)
    print_times("first read of an unfetched file", times)


def measure_transfers(camp: Camp) -> None:
    source, rng = camp.root / "source", random.Random(1)
    times = []
    for index in range(20):
        source.write_bytes(rng.randbytes(2_700_000))
        times.append(camp.request(f"photograph-{index}.jpg", 201, "-T", str(source)))
    print_times("upload of 2.7 MB", times)
    with source.open("wb") as file:
        for _ in range(LARGE_FILE_MEGABYTES):
            file.write(rng.randbytes(1_000_000))

    def measure_rate(
        label: str, expected_status: int, *options: str, output: str = ""
    ) -> None:
        start_megabytes = camp.reset_peak_memory()
        rate = LARGE_FILE_MEGABYTES / camp.request(
            "large.bin", expected_status, *options, output=output
        )
        print(
            f"{label}: {rate:.0f} MB/s, memory {start_megabytes} -> {camp.read_memory_megabytes('VmHWM')} MB"
        )

    measure_rate("upload of 1 GB", 201, "-T", str(source))
    camp.run("laptop", "sync", "--all")
    camp.daemon.terminate()
    camp.daemon.wait()
    camp.start_daemon()
    measure_rate("first download, with its verification", 200, output=os.devnull)
    measure_rate("second download", 200, output=os.devnull)
    times = []
    with source.open("rb") as expected:
        for offset in (rng.randrange(900_000_000) for _ in range(50)):
            times.append(
                camp.request("large.bin", 206, "-r", f"{offset}-{offset + 16383}")
            )
            assert camp.output.read_bytes() == os.pread(
                expected.fileno(), 16384, offset
            )
    print_times("range of 16 KiB", times)
    camp.request("large.bin", 200)
    assert hash_file(camp.output) == hash_file(source)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--directory", help="where it keeps about 6 GB")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as root,
        ExitStack() as stack,
    ):
        camp = Camp(arguments.binary.resolve(), Path(root), stack)
        measure_listings(camp)
        measure_transfers(camp)


if __name__ == "__main__":
    main()
