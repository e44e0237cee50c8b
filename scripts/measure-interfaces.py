"""Times the CLI, the daemon, its page and gateway, the relay and the library on loopback, and checks every answer.

It prints JSON for compare-timings.py. docs/benchmarks.md describes the cases.
"""

import argparse
import json
import multiprocessing
import os
import random
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, wait
from contextlib import ExitStack
from functools import partial
from itertools import cycle, islice
from pathlib import Path

from interfaces import large_cases, small_cases
from interfaces.catch_up import measure_catch_up
from interfaces.harness import Case, Figures

CaseFunction = Callable[[Case], None]

# The cases of one stage run at once. The catch-ups are prepared during the other two stages.
LARGE_CASES: dict[str, CaseFunction] = {
    "many_files": large_cases.measure_many_files,
    "large_file": large_cases.measure_large_file,
    "many_repositories": large_cases.measure_many_repositories,
    "shapes": large_cases.measure_shapes,
    "documents": large_cases.measure_documents,
    "long_history": large_cases.measure_long_history,
    "database": large_cases.measure_database,
    "table": large_cases.measure_table,
    "photographs": large_cases.measure_photographs,
}
SMALL_CASES: dict[str, CaseFunction] = {
    "tiny": small_cases.measure_tiny_repository,
    "daemon": small_cases.measure_daemons,
    "idle": small_cases.measure_idle_servers,
    "relay": small_cases.measure_relay,
    "library": small_cases.measure_library,
}
CATCH_UP_CASES: dict[str, CaseFunction] = {
    "catch_up": partial(measure_catch_up, uses_daemon=False),
    "daemon_catch_up": partial(measure_catch_up, uses_daemon=True),
}
CASES = SMALL_CASES | LARGE_CASES | CATCH_UP_CASES
CORES_PER_CASE = 4

# The forked workers inherit these.
CONTEXT = multiprocessing.get_context("fork")
MACHINE_IS_IDLE = CONTEXT.Event()
worker_cores: list[int] = []


def assign_cores(queue: "multiprocessing.Queue[list[int]]") -> None:
    worker_cores[:] = queue.get()
    os.sched_setaffinity(0, worker_cores[2:])


def run_case(name: str, arguments: argparse.Namespace, root: Path) -> Figures:
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(dir=arguments.memory_directory) as memory_directory,
        ExitStack() as stack,
    ):
        case = Case(
            binary=arguments.binary.resolve(),
            directory=root / name,
            memory_directory=Path(memory_directory),
            device_cores=worker_cores[:2],
            other_cores=worker_cores[2:],
            rng=random.Random(f"{name} {arguments.seed}"),
            scale=arguments.scale,
            library_commands={
                language: shlex.split(command)
                for language, command in arguments.library
            },
            wait_for_idle_machine=MACHINE_IS_IDLE.wait,
            stack=stack,
        )
        case.directory.mkdir()
        CASES[name](case)
    print(f"{name}: {time.monotonic() - start_time:.0f} s", file=sys.stderr)
    return case.compute_medians()


def create_pool(worker_count: int, cores: Iterator[int]) -> ProcessPoolExecutor:
    queue: multiprocessing.Queue[list[int]] = CONTEXT.Queue()
    for _ in range(worker_count):
        queue.put(list(islice(cores, CORES_PER_CASE)))
    return ProcessPoolExecutor(worker_count, CONTEXT, assign_cores, (queue,))


def run_cases(arguments: argparse.Namespace, root: Path) -> dict[str, Future[Figures]]:
    """With fewer than 12 cores, the catch-ups share theirs with other cases."""
    cores = sorted(os.sched_getaffinity(0))
    worker_count = max(1, len(cores) // CORES_PER_CASE - len(CATCH_UP_CASES))
    core_cycle = cycle(cores)
    futures: dict[str, Future[Figures]] = {}

    def submit_cases(
        pool: ProcessPoolExecutor, stage: dict[str, CaseFunction]
    ) -> list[Future[Figures]]:
        names = [name for name in stage if name in arguments.only]
        futures.update({n: pool.submit(run_case, n, arguments, root) for n in names})
        return [futures[name] for name in names]

    with (
        create_pool(worker_count, core_cycle) as pool,
        create_pool(len(CATCH_UP_CASES), core_cycle) as catch_up_pool,
    ):
        submit_cases(catch_up_pool, CATCH_UP_CASES)
        for stage in LARGE_CASES, SMALL_CASES:
            wait(submit_cases(pool, stage))
            subprocess.run(["sync", "--file-system", root], check=False)
        MACHINE_IS_IDLE.set()
    return futures


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="gannet, beside its gannet-bench")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--only", nargs="+", choices=CASES, default=CASES)
    parser.add_argument(
        "--scale", type=float, default=1, help="multiplies the large inputs' sizes"
    )
    parser.add_argument("--directory", help="on the measured disk; needs 12 GB")
    parser.add_argument("--keep-data", action="store_true", help="in --directory")
    parser.add_argument("--memory-directory", default="/dev/shm", help="needs 6 GB")
    parser.add_argument(
        "--library",
        nargs=2,
        action="append",
        default=[],
        metavar=("LANGUAGE", "COMMAND"),
        help="also time this field_device example of gannet-ffi",
    )
    arguments = parser.parse_args()
    if not 0.01 <= arguments.scale <= 10:
        parser.error(f"--scale is {arguments.scale}, but must be from 0.01 to 10")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    with ExitStack() as stack:
        root = Path(tempfile.mkdtemp(dir=arguments.directory)).resolve()
        if not arguments.keep_data:
            stack.callback(shutil.rmtree, root)
        futures = run_cases(arguments, root)
    results = {}
    for name in filter(futures.__contains__, CASES):
        if error := futures[name].exception():
            print(f"{name} failed: {error!r}", file=sys.stderr)
        else:
            results[name] = futures[name].result()
    print(json.dumps(results))
    return int(len(results) < len(futures))


if __name__ == "__main__":
    sys.exit(main())
