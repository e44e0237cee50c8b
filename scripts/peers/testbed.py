"""One system's network namespace, link, cores and processes."""

import ctypes
import os
import resource
import select
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

Command = Sequence[str | Path]
Process = subprocess.Popen[bytes]

CLONE_NEWNET = 0x4000_0000
LOOPBACK = "127.0.0.1"
TIMEOUT_S = 240


@dataclass(frozen=True)
class Link:
    rtt_ms: int
    download_kbit_s: int
    upload_kbit_s: int
    loss_fraction: float = 0


@dataclass(frozen=True)
class Cores:
    client: list[int]
    server: list[int]
    emulator: list[int]


@dataclass(frozen=True)
class Programs:
    gannet: Path
    serve_link: Path
    tools_directory: Path


class Testbed(ExitStack):
    """Moves this process into a new network namespace. On exit it ends the processes that it started."""

    def __init__(
        self, programs: Programs, link: Link | None, cores: Cores, seed: int
    ) -> None:
        super().__init__()
        self.programs = programs
        self.link, self.cores = link, cores
        self.round_trip_s = link.rtt_ms / 1000 if link else 0
        parameters = vars(link or Link(0, 1000, 1000)).values()
        self.emulator = self.start_process(
            [programs.serve_link, *map(str, parameters), str(seed)], cores.emulator
        )
        link_host = read_line(self.emulator)
        # The address at which the client reaches the server.
        self.server_host = link_host if link else LOOPBACK
        with open(f"/proc/{self.emulator.pid}/ns/net", "rb") as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(
                namespace.fileno(), CLONE_NEWNET
            ):
                raise OSError(ctypes.get_errno(), f"cannot enter {namespace.name}")

    def start_process(self, command: Command, cores: list[int]) -> Process:
        process = subprocess.Popen(
            pin_command(command, cores),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
        )
        self.callback(stop_process, process)
        return process

    def start_server(self, command: Command, port: int) -> Process:
        process = self.start_process(command, self.cores.server)
        wait_for_listener(port)
        return process

    def run_client_commands(self, commands: Sequence[Command]) -> None:
        """Runs `commands` concurrently on the client's cores."""
        processes = [
            subprocess.Popen(
                pin_command(["timeout", str(TIMEOUT_S), *command], self.cores.client),
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
            )
            for command in commands
        ]
        for command, status in zip(commands, [process.wait() for process in processes]):
            if status:
                raise subprocess.CalledProcessError(status, command)

    def read_link_counters(self) -> list[int]:
        """Returns the downloaded and uploaded IP bytes, and the delivered and late packets."""
        return [int(field) for field in send_request(self.emulator, "").split()]


def pin_command(command: Command, cores: list[int]) -> Command:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]


def run_command(*command: str | Path, stdin: bytes = b"") -> str:
    """Runs an untimed command on any core, and returns its stdout."""
    result = subprocess.run(command, input=stdin, stdout=subprocess.PIPE, check=True)
    return result.stdout.decode().strip()


def stop_process(process: Process, signal_number: int = signal.SIGKILL) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal_number)
        process.wait()


def read_line(process: Process) -> str:
    assert process.stdout
    if not select.select([process.stdout], [], [], TIMEOUT_S)[0]:
        raise TimeoutError(f"{process.args!r} printed nothing in {TIMEOUT_S} s")
    if not (line := process.stdout.readline()):
        raise EOFError(f"{process.args!r} exited with status {process.wait()}")
    return line.decode().strip()


def send_request(process: Process, *fields: object) -> str:
    """Writes `fields` as one tab-separated line to `process`, and returns its next line."""
    assert process.stdin
    process.stdin.write(("\t".join(map(str, fields)) + "\n").encode())
    process.stdin.flush()
    return read_line(process)


def wait_until(predicate: Callable[[], bool], interval_s: float = 0.01) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate.__qualname__} is false after {TIMEOUT_S} s")
        time.sleep(interval_s)


def wait_for_listener(port: int) -> None:
    def is_listening() -> bool:
        tables = "".join(path.read_text() for path in Path("/proc/net").glob("tcp*"))
        sockets = [line.split() for line in tables.splitlines()]
        return any(
            row[1].endswith(f":{port:04X}") and row[3] == "0A" for row in sockets
        )

    wait_until(is_listening)


def read_cpu_seconds(process: Process) -> float:
    """Returns the CPU time of `process`, plus that of its reaped children in whole clock ticks."""
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    children_s = (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")
    clock_id = ctypes.c_int()
    if error_number := ctypes.CDLL(None).clock_getcpuclockid(
        process.pid, ctypes.byref(clock_id)
    ):
        raise OSError(error_number, f"process {process.pid} has no CPU clock")
    return time.clock_gettime(clock_id.value) + children_s


def read_command_cpu_seconds() -> float:
    """Returns the CPU time of all commands that this process has waited for."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime
