"""Starts pinned `gannet` processes and records their wall time, CPU time and memory."""

import ctypes
import json
import os
import random
import re
import statistics
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

TIMEOUT_S = 300
POLL_INTERVAL_S = 0.002
LIBC = ctypes.CDLL(None)

Argument = str | Path
Figures = dict[str, dict[str, float]]


def wait_until(predicate: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_S} s for {description}")
        time.sleep(POLL_INTERVAL_S)


def assert_equal(actual: object, expected: object, description: str) -> None:
    if actual != expected:
        raise AssertionError(
            f"{description}: got {actual!r:.200}, expected {expected!r:.200}"
        )


@contextmanager
def pin_thread(cores: Sequence[int]) -> Iterator[None]:
    """Processes that the calling thread starts in this context inherit `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


@dataclass
class Case:
    """One case's resources. The measured device has `device_cores`, and all else `other_cores`."""

    binary: Path
    directory: Path
    memory_directory: Path
    device_cores: list[int]
    other_cores: list[int]
    rng: random.Random
    scale: float
    library_commands: dict[str, list[str]]
    wait_for_idle_machine: Callable[[], object]
    stack: ExitStack
    samples: dict[str, dict[str, list[float]]] = field(
        default_factory=lambda: defaultdict(lambda: defaultdict(list))
    )

    def scale_count(self, count: int) -> int:
        return max(1, round(count * self.scale))

    def has_command(self, name: str) -> bool:
        command = [str(self.binary), name, "--help"]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def record_sample(self, step: str, **values: float) -> None:
        for unit, value in values.items():
            self.samples[step][unit].append(value)

    def compute_medians(self) -> Figures:
        return {
            step: {unit: statistics.median(values) for unit, values in units.items()}
            for step, units in self.samples.items()
        }

    @contextmanager
    def measure_wall_time(self, step: str) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        self.record_sample(step, wall_ms=1000 * (time.perf_counter() - start_time))

    def run_process(
        self, command: Sequence[Argument], step: str = "", stdin: bytes = b""
    ) -> Path:
        """Returns the file with the stdout of `command`. With a `step`, runs it on `device_cores` and records it."""
        input_path, output_path, error_path, usage_path = (
            self.memory_directory / name for name in ("in", "out", "error", "usage")
        )
        input_path.write_bytes(stdin)
        # A direct child's peak RSS would include this interpreter's.
        wrapper: list[Argument] = ["/usr/bin/time", "-f", "%M", "-o", usage_path]
        with (
            input_path.open("rb") as input_file,
            output_path.open("wb") as output_file,
            error_path.open("wb") as error_file,
            pin_thread(self.device_cores if step else self.other_cores),
        ):
            start_time = time.perf_counter()
            process = subprocess.Popen(
                [*wrapper, *command],
                stdin=input_file,
                stdout=output_file,
                stderr=error_file,
            )
            _, process.returncode, usage = os.wait4(process.pid, 0)
            wall_s = time.perf_counter() - start_time
        if process.returncode:
            output = output_path.read_bytes()[-300:] + error_path.read_bytes()[-300:]
            raise RuntimeError(f"{step or command} failed: {output!r}")
        if step:
            self.record_sample(
                step,
                wall_ms=1000 * wall_s,
                cpu_ms=1000 * (usage.ru_utime + usage.ru_stime),
                rss_mb=int(usage_path.read_text()) * 1024 / 1e6,
            )
        return output_path


class Server:
    """A relay or a daemon, which is killed at the end of the case."""

    def __init__(
        self, case: Case, name: str, arguments: Sequence[Argument], cores: list[int]
    ) -> None:
        self.case, self.log_path = case, case.memory_directory / f"{name}.log"
        self.start_time = time.perf_counter()
        with self.log_path.open("wb") as log, pin_thread(cores):
            self.process = subprocess.Popen(
                [case.binary, *arguments], stdout=log, stderr=log
            )
        case.stack.callback(self.process.wait)
        case.stack.callback(self.process.kill)

    def wait_for_log(self, pattern: str) -> str:
        """Returns the first match of `pattern` in the server's output."""
        log, expression = "", re.compile(pattern)
        with self.log_path.open() as file:

            def has_match() -> bool:
                nonlocal log
                is_running = self.process.poll() is None
                start_index = log.rfind("\n") + 1
                log += file.read()
                if expression.search(log, start_index):
                    return True
                if not is_running:
                    raise RuntimeError(f"{self.log_path.stem} exited: {log[-300:]}")
                return False

            wait_until(has_match, f"{pattern} in {self.log_path}")
        return str(expression.findall(log)[0])

    def wait_until_complete(self) -> None:
        self.wait_for_log('"event":"complete"')

    def read_cpu_ms(self) -> float:
        clock_id = ctypes.c_int()
        error = LIBC.clock_getcpuclockid(self.process.pid, ctypes.byref(clock_id))
        assert_equal(error, 0, "result of clock_getcpuclockid")
        return 1000 * time.clock_gettime(clock_id.value)

    def read_memory_mb(self, name: str = "VmRSS") -> float:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(re.findall(rf"{name}:\s+(\d+)", status)[0]) * 1024 / 1e6

    def record_start(self, step: str) -> None:
        """Records the wall time, CPU time and peak RSS since the process started."""
        self.case.record_sample(
            step,
            wall_ms=1000 * (time.perf_counter() - self.start_time),
            cpu_ms=self.read_cpu_ms(),
            rss_mb=self.read_memory_mb("VmHWM"),
        )

    @contextmanager
    def measure_usage(self, step: str, divisor: float = 1) -> Iterator[None]:
        """Records the CPU time in this context over `divisor`, and the RSS after it."""
        start_cpu_ms = self.read_cpu_ms()
        yield
        cpu_ms = (self.read_cpu_ms() - start_cpu_ms) / divisor
        self.case.record_sample(step, cpu_ms=cpu_ms, rss_mb=self.read_memory_mb())

    def stop_process(self) -> None:
        self.process.terminate()
        assert_equal(self.process.wait(TIMEOUT_S), 0, "exit status after SIGTERM")


class Relay(Server):
    def __init__(self, case: Case, data_directory: Path | None = None) -> None:
        data_directory = data_directory or case.directory / "relay"
        arguments = ["relay", "--data", str(data_directory), "--listen", "127.0.0.1:0"]
        super().__init__(case, data_directory.name, arguments, case.other_cores)
        self.url = self.wait_for_log(r"gannet://\S+token=\S+(?=\n)")


class Device:
    """A home with the repository `survey`. A bare device is kept in memory."""

    def __init__(self, case: Case, name: str, is_bare: bool = False) -> None:
        self.case, self.name, self.is_bare = case, name, is_bare
        root = case.memory_directory if is_bare else case.directory
        self.home, self.directory = root / f"{name}-home", root / name
        self.target: Argument = "--bare" if is_bare else self.directory
        self.key = str(self.run_in_home("id")["device_key"])

    def run_in_home(
        self, *arguments: Argument, step: str = "", stdin: bytes = b""
    ) -> Any:
        """Returns the command's JSON output."""
        command = [self.case.binary, "--home", self.home, "--json", *arguments]
        return json.loads(self.case.run_process(command, step, stdin).read_bytes())

    def run_command(
        self, *arguments: Argument, step: str = "", stdin: bytes = b""
    ) -> Any:
        selection: list[Argument] = (
            ["--repository", "survey"] if self.is_bare else ["-C", self.directory]
        )
        return self.run_in_home(*selection, *arguments, step=step, stdin=stdin)

    def print_file(self, path: str, step: str) -> Path:
        """Returns the file with the output of `gannet cat`."""
        options: list[Argument] = ["--home", self.home, "-C", self.directory]
        return self.case.run_process([self.case.binary, *options, "cat", path], step)

    def create_repository(
        self, relay: Relay, members: Sequence["Device"] = (), step: str = ""
    ) -> str:
        """Returns the repository's URL."""
        options = ["--name", "survey", "--relay", relay.url]
        url = self.run_in_home("init", *options, self.target, step=step)["url"]
        for member in members:
            self.run_command("member", "add", member.key)
        return str(url)

    def clone_repository(self, url: str, step: str = "") -> None:
        self.run_in_home("clone", url, self.target, step=step)

    def apply_changes(
        self, changes: Sequence[dict[str, str | bool]], step: str = ""
    ) -> None:
        lines = "".join(json.dumps(change) + "\n" for change in changes)
        result = self.run_command("apply", step=step, stdin=lines.encode())
        assert_equal(result["operation_count"], len(changes), "operation_count")

    def start_daemon(self, *options: str, cores: list[int] | None = None) -> Server:
        arguments = ["--home", str(self.home), "daemon", "--events", *options]
        return Server(self.case, self.name, arguments, cores or self.case.device_cores)
