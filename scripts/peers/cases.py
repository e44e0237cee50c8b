"""The cases. Each runs once per system, and checks every file that the client or the server ends with."""

import fcntl
import multiprocessing
import os
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from threading import BrokenBarrierError

from .system import Options, System
from .testbed import (
    LOOPBACK,
    Link,
    read_command_cpu_seconds,
    read_cpu_seconds,
    run_command,
)
from .workload import Change, Repository

# Of the 8 repositories of a reconnect, the client edits this many, and the writer the others.
PUSHED_COUNT = 3
RECONNECT_COUNT = 3
CSV_PATH, DATABASE_PATH = "counts.csv", "points.sqlite"


class Schedule:
    """Keeps the processes of one case in the same stage: setup, flush, measurement or check."""

    def __init__(self, system_count: int) -> None:
        self.barrier = multiprocessing.Barrier(system_count)
        self.remaining_stage_count = 4

    def end_stage(self) -> None:
        self.remaining_stage_count -= 1
        self.barrier.wait()

    def end_all_stages(self) -> None:
        # An interrupted wait leaves the processes with different counts.
        if isinstance(sys.exception(), KeyboardInterrupt):
            self.barrier.abort()
        with suppress(BrokenBarrierError):
            while self.remaining_stage_count:
                self.end_stage()


@dataclass
class Trial:
    """One system in one case."""

    system: System
    repositories: list[Repository]
    scale: float
    supports_databases: bool
    schedule: Schedule
    # The values of each figure, in the order of measurement.
    figures: dict[str, list[float]] = field(default_factory=dict)

    def add_figure(self, name: str, value: float) -> None:
        self.figures.setdefault(name, []).append(round(value, 5))

    def scale_count(self, count: int) -> int:
        return max(1, round(count * self.scale))

    def clone_untimed(self) -> None:
        self.system.optimize_server()
        self.system.prepare_client(LOOPBACK)
        self.system.clone_repositories(LOOPBACK)
        self.system.disconnect_client()

    def finish_setup(self) -> None:
        self.schedule.end_stage()
        self.flush_disk()
        self.schedule.end_stage()

    def flush_disk(self) -> None:
        run_command("sync", "--file-system", self.system.client_root)

    @contextmanager
    def reserve_disk(self) -> Iterator[None]:
        """Runs the body while the case's other systems are idle, and no other case uses the disk."""
        self.finish_setup()
        with (self.system.client_root.parent / "disk.lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            self.flush_disk()
            yield
        self.schedule.end_stage()

    def read_client_cpu_seconds(self) -> float:
        process = self.system.client_process
        return read_cpu_seconds(process) if process else read_command_cpu_seconds()

    def measure_transfer(self, name: str, is_clone: bool = False) -> float:
        """Adds the figures of one sync or clone, and returns its start as a Unix time."""
        system, testbed = self.system, self.system.testbed
        system.prepare_client(testbed.server_host)
        transfer = system.clone_repositories if is_clone else system.sync_repositories
        start_counters = testbed.read_link_counters()
        server_cpu_s = read_cpu_seconds(system.server_process)
        client_cpu_s = self.read_client_cpu_seconds()
        start_unix_time, start_time = time.time(), time.monotonic()
        transfer(testbed.server_host)
        self.add_figure(f"{name}_s", time.monotonic() - start_time)
        client_cpu_s = self.read_client_cpu_seconds() - client_cpu_s
        self.add_figure(f"{name}_client_cpu_s", client_cpu_s)
        if not testbed.round_trip_s:
            self.flush_disk()
            self.add_figure(f"{name}_flushed_s", time.monotonic() - start_time)
        # The last packets, and the exit of the server's child processes, belong to this transfer.
        time.sleep(1.5 * testbed.round_trip_s + 0.05)
        server_cpu_s = read_cpu_seconds(system.server_process) - server_cpu_s
        self.add_figure(f"{name}_server_cpu_ms", 1000 * server_cpu_s)
        if testbed.round_trip_s:
            download_bytes, upload_bytes, packet_count, late_count = (
                end - start
                for start, end in zip(start_counters, testbed.read_link_counters())
            )
            self.add_figure(f"{name}_bytes", download_bytes + upload_bytes)
            self.add_figure(f"{name}_download_bytes", download_bytes)
            self.add_figure(f"{name}_late_fraction", late_count / packet_count)
        system.disconnect_client()
        return start_unix_time

    def read_client_files(self) -> None:
        """Reads every file as a user's program does, which makes later updates cost Gannet more."""
        for index, repository in enumerate(self.repositories):
            for path in repository.files:
                (self.system.get_client_directory(index) / path).read_bytes()

    def check_client(self) -> None:
        for index, repository in enumerate(self.repositories):
            repository.check_directory(self.system.export_client_files(index))

    def check_both_sides(self) -> None:
        self.check_client()
        for index, repository in enumerate(self.repositories[:PUSHED_COUNT]):
            repository.check_directory(self.system.export_server_files(index))

    def edit_repositories(
        self, edit: Callable[[int, Repository], list[Change]]
    ) -> None:
        for index, repository in enumerate(self.repositories):
            if index < PUSHED_COUNT:
                self.system.commit_changes(index, edit(index, repository))
            else:
                self.system.publish_changes(index, edit(index, repository))

    def set_up_link_case(self, create: Callable[[Repository], list[Change]]) -> None:
        """Gives both sides the files of `create`, in commits of 100, and lets the client use the link once."""
        for index, repository in enumerate(self.repositories):
            changes = create(repository)
            for start in range(0, len(changes), 100):
                self.system.publish_changes(index, changes[start : start + 100])
        self.clone_untimed()
        self.read_client_files()
        self.finish_setup()
        self.measure_transfer("first_contact")

    def measure_clone(self, name: str, changes: list[Change]) -> None:
        self.system.publish_changes(0, changes)
        self.system.optimize_server()
        with self.reserve_disk():
            self.measure_transfer(name, is_clone=True)
        self.check_client()


def measure_reconnects(trial: Trial) -> None:
    """Each repository has 1,000 small CSV files. 90 changed files go up, and 500 come down."""
    trial.set_up_link_case(
        lambda repository: [repository.add_observation() for _ in range(1000)]
    )
    for _ in range(RECONNECT_COUNT):
        trial.edit_repositories(
            lambda index, repository: repository.edit_observations(
                30 if index < PUSHED_COUNT else 100
            )
        )
        trial.measure_transfer("changed")
        trial.check_both_sides()
        trial.measure_transfer("unchanged")
        trial.read_client_files()
        trial.measure_transfer("after_reads")
    trial.check_both_sides()


def measure_field_reconnects(trial: Trial) -> None:
    """Each repository has an edited CSV file and database of 500 kB, and then also photographs."""

    def edit_tables(_index: int, repository: Repository) -> list[Change]:
        return [
            repository.change_rows(CSV_PATH, 10),
            repository.insert_rows(DATABASE_PATH, 20),
        ]

    def edit_tables_and_media(index: int, repository: Repository) -> list[Change]:
        # One photograph goes up, and five come down.
        photograph_count = int(index == 0 or index >= PUSHED_COUNT)
        return edit_tables(index, repository) + [
            repository.add_photograph(2_000_000) for _ in range(photograph_count)
        ]

    trial.set_up_link_case(
        lambda repository: [
            repository.add_table(CSV_PATH, 500_000),
            repository.add_database(DATABASE_PATH, 500_000),
        ]
    )
    trial.edit_repositories(edit_tables)
    trial.measure_transfer("tables")
    trial.check_both_sides()
    trial.edit_repositories(edit_tables_and_media)
    start_unix_time = trial.measure_transfer("mixed")
    last_change_time = max(
        os.stat(trial.system.get_client_directory(index) / path).st_ctime
        for index in trial.system.indexes[PUSHED_COUNT:]
        for path in (CSV_PATH, DATABASE_PATH)
    )
    trial.add_figure("mixed_tables_visible_s", last_change_time - start_unix_time)
    trial.check_both_sides()


def measure_edits(trial: Trial) -> None:
    """The client pushes one edit of a file of 170 kB or 11 MB."""
    [repository] = trial.repositories
    files = [
        repository.add_table("small.csv", 170_000),
        repository.add_table("large.csv", 11_000_000),
    ]
    edits: dict[str, Callable[[], Change]] = {
        "csv_170kb": lambda: repository.append_rows("small.csv", 5),
        "csv_11mb": lambda: repository.change_rows("large.csv", 10),
    }
    if trial.supports_databases:
        files.append(repository.add_database("small.sqlite", 170_000))
        files.append(repository.add_database("large.sqlite", 11_000_000))
        edits["database_170kb"] = lambda: repository.insert_rows("small.sqlite", 20)
        edits["database_11mb"] = lambda: repository.insert_rows("large.sqlite", 20)
    # Automerge sends its whole document to a peer that lacks a third of the changes.
    for _ in range(10):
        trial.system.publish_changes(0, [repository.add_table("notes.csv", 100)])
    trial.set_up_link_case(lambda _: files)
    trial.measure_transfer("no_edit")
    for name, edit in edits.items():
        trial.system.commit_changes(0, [edit()])
        trial.measure_transfer(name)
        trial.check_both_sides()


def measure_catch_up(trial: Trial) -> None:
    """A working directory of 16,667 small CSV files takes 100,000 operations."""
    [repository] = trial.repositories
    operation_count = trial.scale_count(100_000)
    files = [repository.add_observation() for _ in range(operation_count // 6 + 1)]
    trial.system.publish_changes(0, files)
    trial.clone_untimed()
    trial.system.publish_changes(0, repository.generate_history(operation_count))
    trial.system.optimize_server()
    with trial.reserve_disk():
        trial.measure_transfer("catch_up")
    trial.check_client()


def measure_bare_catch_up(trial: Trial) -> None:
    """An empty client without a working directory takes 300,000 operations of 40 bytes."""
    changes = trial.repositories[0].generate_path_updates(trial.scale_count(300_000))
    trial.measure_clone("bare", changes)


def measure_photograph_clone(trial: Trial) -> None:
    """An empty client takes 400 photographs of 1 to 4 MB."""
    [repository] = trial.repositories
    sizes = [
        repository.random.randint(1_000_000, 4_000_000)
        for _ in range(trial.scale_count(400))
    ]
    trial.measure_clone("photographs", list(map(repository.add_photograph, sizes)))


def measure_video_clone(trial: Trial) -> None:
    """An empty client takes one file of 1 GB."""
    video = trial.repositories[0].add_video(trial.scale_count(1_000_000_000))
    trial.measure_clone("video", [video])


@dataclass(frozen=True)
class Case:
    measure: Callable[[Trial], None]
    options: Options
    # Without a link, the client uses loopback, and the server's data is in memory.
    link: Link | None
    excluded_systems: tuple[str, ...] = ()


FAST_LINK = Link(rtt_ms=600, download_kbit_s=100_000, upload_kbit_s=100_000)
FIELD_LINK = Link(
    rtt_ms=600, download_kbit_s=10_000, upload_kbit_s=2000, loss_fraction=0.005
)
CASES = {
    "reconnect": Case(measure_reconnects, Options(8), FAST_LINK),
    "field": Case(measure_field_reconnects, Options(8), FIELD_LINK, ("automerge",)),
    "edits": Case(measure_edits, Options(), FAST_LINK),
    # Automerge takes over a minute to merge these changes into a document that is not empty.
    "catch-up": Case(
        measure_catch_up, Options(has_separate_operations=True), None, ("automerge",)
    ),
    "bare": Case(
        measure_bare_catch_up,
        Options(has_separate_operations=True, is_bare=True),
        None,
        ("rsync", "syncthing"),
    ),
    "photographs": Case(
        measure_photograph_clone, Options(is_media=True), None, ("automerge",)
    ),
    "video": Case(measure_video_clone, Options(is_media=True), None, ("automerge",)),
}
