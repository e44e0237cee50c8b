#!/usr/bin/env python3
"""Runs the same checked cases on Gannet, git, rsync, Syncthing, Hypercore and Automerge.

It needs root for network namespaces: see docs/benchmarks.md.
"""

import argparse
import json
import multiprocessing
import os
import signal
import statistics
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from peers.cases import CASES, Schedule, Trial
from peers.gannet import Gannet, GannetOverTcp
from peers.git import Git
from peers.libraries import Automerge, Hypercore
from peers.rsync import Rsync
from peers.syncthing import Syncthing
from peers.system import System
from peers.testbed import Cores, Programs, Testbed
from peers.workload import Repository

# The values of each figure of each system.
Results = dict[str, dict[str, list[float]]]

SYSTEMS: dict[str, type[System]] = {
    "gannet": Gannet,
    "gannet-tcp": GannetOverTcp,
    "git": Git,
    "rsync": Rsync,
    "syncthing": Syncthing,
    "hypercore": Hypercore,
    "automerge": Automerge,
}


def parse_arguments() -> argparse.Namespace:
    release = Path(__file__).resolve().parent.parent / "target/release"
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--tools", type=Path, required=True, help="from peers/install.sh")
    add_option("--directory", type=Path, required=True, help="for logs and data")
    add_option("--memory-directory", type=Path, default="/dev/shm")
    add_option("--gannet", type=Path, default=release / "gannet")
    add_option("--serve-link", type=Path, default=release / "examples/serve_link")
    add_option("--cases", nargs="+", choices=CASES, default=list(CASES))
    add_option("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    add_option("--seed", type=int, default=1)
    add_option("--scale", type=float, default=1, help="of catch-ups and clones")
    return parser.parse_args()


def run_trial(
    arguments: argparse.Namespace,
    case_name: str,
    system_name: str,
    cores: Cores,
    schedule: Schedule,
) -> None:
    """Runs in a process of its own. It writes a log, and the figures if every check passes."""
    case, directory = CASES[case_name], arguments.directory.resolve()
    with (directory / f"{case_name}-{system_name}.log").open("w") as log:
        os.dup2(log.fileno(), sys.stderr.fileno())
    programs = Programs(
        arguments.gannet.resolve(),
        arguments.serve_link.resolve(),
        arguments.tools.resolve(),
    )
    os.environ["PATH"] = f"{programs.tools_directory}/conda/bin:{os.environ['PATH']}"
    server_parent = directory if case.link else arguments.memory_directory
    with ExitStack() as stack:
        # A failed system must not block the others, and deleting its data must not disturb them.
        stack.callback(schedule.end_all_stages)
        client_root, server_root = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))
            for parent in (directory, server_parent)
        )
        stack.callback(schedule.end_all_stages)
        testbed = stack.enter_context(
            Testbed(programs, case.link, cores, arguments.seed)
        )
        system = SYSTEMS[system_name](testbed, case.options, client_root, server_root)
        repositories = [
            Repository(f"{arguments.seed}/{index}") for index in system.indexes
        ]
        supports_databases = system_name != "automerge"
        trial = Trial(
            system, repositories, arguments.scale, supports_databases, schedule
        )
        case.measure(trial)
        (directory / f"{case_name}-{system_name}.json").write_text(
            json.dumps(trial.figures)
        )


def assign_cores(index: int, system_count: int, has_link: bool) -> Cores:
    """Behind a link, a system's client and server share two cores. On loopback each has two."""
    cores = sorted(os.sched_getaffinity(0))
    count = 2 if has_link else 4
    own = [cores[(index * count + offset) % len(cores)] for offset in range(count)]
    return Cores(own[:2], own[-2:], cores[count * system_count :] or cores)


def select_systems(arguments: argparse.Namespace, case_name: str) -> list[str]:
    case = CASES[case_name]
    # On loopback Gannet uses TCP by default.
    excluded_names = case.excluded_systems + (() if case.link else ("gannet-tcp",))
    return [name for name in arguments.systems if name not in excluded_names]


def run_case(arguments: argparse.Namespace, case_name: str) -> Results:
    """Returns the figures of the systems that passed."""
    names = select_systems(arguments, case_name)
    if CASES[case_name].link and len(os.sched_getaffinity(0)) <= 2 * len(names):
        print(f"{case_name}: valid times need {2 * len(names) + 1} cores")
    schedule = Schedule(len(names))
    processes = []
    for index, name in enumerate(names):
        (arguments.directory / f"{case_name}-{name}.json").unlink(missing_ok=True)
        cores = assign_cores(index, len(names), has_link=bool(CASES[case_name].link))
        parameters = (arguments, case_name, name, cores, schedule)
        processes.append(multiprocessing.Process(target=run_trial, args=parameters))
        processes[-1].start()
    results: Results = {}
    for name, process in zip(names, processes):
        process.join()
        stem = arguments.directory / f"{case_name}-{name}"
        if stem.with_suffix(".json").exists():
            results[name] = json.loads(stem.with_suffix(".json").read_text())
    return results


def print_results(results: Results) -> None:
    """Prints each figure's medians, and the lowest of the other systems over Gannet's."""
    print(" ".join(["figure", *results, "lead"]))
    for figure in next(iter(results.values())):
        medians = {
            name: statistics.median(figures[figure])
            for name, figures in results.items()
            if figure in figures
        }
        cells = [
            format_number(medians[name]) if name in medians else "-" for name in results
        ]
        gannet_median = medians.pop("gannet", None)
        medians.pop("gannet-tcp", None)
        if gannet_median and medians and not figure.endswith("_late_fraction"):
            cells.append(f"{min(medians.values()) / gannet_median:.2f}")
        print(figure, *cells, flush=True)


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def main() -> None:
    arguments = parse_arguments()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    # As an exception, the signal ends the servers and deletes their data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    has_failed = False
    for case_name in arguments.cases:
        start_time = time.monotonic()
        results = run_case(arguments, case_name)
        print(f"{case_name}: {time.monotonic() - start_time:.0f} s")
        if results:
            print_results(results)
        for name in set(select_systems(arguments, case_name)).difference(results):
            has_failed = True
            print(f"{name} failed: see {arguments.directory}/{case_name}-{name}.log")
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
