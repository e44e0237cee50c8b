"""Cases with large inputs. A step runs once, unless it takes a fraction of a second."""

import shutil
import sqlite3
from contextlib import closing

from .clients import measure_gateway, measure_page
from .harness import Case, Device, Relay, assert_equal
from .inputs import (
    HEADER,
    assert_files,
    format_path,
    generate_rows,
    generate_table,
    hash_file,
    write_files,
    write_random_file,
)
from .small_cases import (
    measure_edit,
    measure_export,
    measure_idle,
    measure_merge,
    measure_saves,
    measure_unchanged,
    measure_verify,
)

REPEAT_COUNT = 3


def measure_first_transfer(relay: Relay, author: Device, receiver: Device) -> None:
    """Commits the files in the directory of `author`, pushes them, and clones them."""
    url = author.create_repository(relay, [receiver])
    author.run_command("commit", step="commit")
    with relay.measure_usage("relay"):
        author.run_command("sync", step="push")
        receiver.clone_repository(url, step="clone")


def measure_many_files(case: Case) -> None:
    relay, author, receiver = Relay(case), Device(case, "a"), Device(case, "b")
    paths = [format_path(index) for index in range(case.scale_count(100_000))]
    files = {path: generate_table(case.rng, 0.01) for path in paths}
    write_files(author.directory, files)
    measure_first_transfer(relay, author, receiver)
    measure_unchanged(receiver, REPEAT_COUNT)
    for path in case.rng.sample(paths, REPEAT_COUNT):
        files[path] += generate_rows(case.rng, 1, 1000)
        measure_edit(author, receiver, path, files[path])
    listing = receiver.run_command("ls", step="ls")
    assert_equal([file["path"] for file in listing["files"]], sorted(paths), "ls")
    updates = {
        path: files[path] + generate_rows(case.rng, 1, 2000)
        for path in case.rng.sample(paths, len(paths) // 20)
    }
    files |= updates
    write_files(author.directory, updates)
    author.run_command("sync", step="push_twentieth")
    receiver.run_command("sync", step="pull_twentieth")
    measure_verify(receiver)
    assert_files(receiver.directory, files)
    daemon = author.start_daemon()
    daemon.wait_until_complete()
    daemon.record_start("daemon_start")
    daemons = [daemon, receiver.start_daemon(cores=case.other_cores)]
    daemons[1].wait_until_complete()
    measure_saves(author, receiver, daemons, paths[0], REPEAT_COUNT)
    measure_page(author, 1, "area0/plot0", 100)
    daemon.stop_process()
    measure_gateway(author, "area0/plot0/", 100, paths[0])


def measure_documents(case: Case) -> None:
    """Files of about 20 kB, which are stored in blocks."""
    relay, author, receiver = Relay(case), Device(case, "a"), Device(case, "b")
    paths = map(format_path, range(case.scale_count(5000)))
    files = {path: generate_table(case.rng, 1) for path in paths}
    write_files(author.directory, files)
    measure_first_transfer(relay, author, receiver)
    (author.directory / "area0").rename(author.directory / "moved")
    files = {path.replace("area0", "moved"): text for path, text in files.items()}
    author.run_command("sync", step="push_rename")
    receiver.run_command("sync", step="pull_rename")
    shutil.rmtree(author.directory / "moved")
    author.run_command("commit", "--allow-mass-deletion", step="commit_deletion")
    author.run_command("restore", "moved", step="restore")
    receiver.run_command("compact", "--trust-relay", step="compact")
    assert_files(author.directory, files)
    assert_files(receiver.directory, files)
    measure_export(author, files)


def measure_large_file(case: Case) -> None:
    relay, author, receiver = Relay(case), Device(case, "a"), Device(case, "b")
    name = "recording.bin"
    digest = write_random_file(
        case.rng, author.directory / name, case.scale_count(1_000_000_000)
    )
    measure_first_transfer(relay, author, receiver)
    assert_equal(hash_file(receiver.directory / name), digest, "digest of the clone")
    measure_verify(receiver)
    assert_equal(hash_file(receiver.print_file(name, "cat")), digest, "output of cat")
    (author.directory / name).unlink()
    author.run_command("commit", "--allow-mass-deletion")
    author.run_command("restore", name, step="restore")
    assert_equal(hash_file(author.directory / name), digest, "digest after restore")
    receiver.run_command("compact", "--trust-relay", step="compact")
    assert_equal(hash_file(receiver.directory / name), digest, "digest after compact")


def measure_photographs(case: Case) -> None:
    """Random bytes with the name of a photograph, so no preview is computed."""
    relay, author, receiver = Relay(case), Device(case, "a"), Device(case, "b")
    digests = {
        name: write_random_file(case.rng, author.directory / name, 2_700_000)
        for name in map("IMG_{:04}.JPG".format, range(case.scale_count(150)))
    }
    measure_first_transfer(relay, author, receiver)
    for name, digest in digests.items():
        assert_equal(hash_file(receiver.directory / name), digest, name)


def measure_long_history(case: Case) -> None:
    """100,000 operations that overwrite 1,000 files."""
    relay, receiver = Relay(case), Device(case, "b")
    author = Device(case, "a", is_bare=True)
    url = author.create_repository(relay, [receiver])
    versions = [
        (format_path(case.rng.randrange(1000)), HEADER + generate_rows(case.rng, 2))
        for _ in range(case.scale_count(100_000))
    ]
    files, path = dict(versions), versions[0][0]
    author.apply_changes([{"path": p, "text": text} for p, text in versions], "apply")
    author.run_command("sync", step="push")
    receiver.clone_repository(url, step="clone")
    assert_files(receiver.directory, files)
    measure_unchanged(receiver, REPEAT_COUNT)
    log = receiver.run_command("log", step="log")
    assert_equal(len(log["operations"]), len(versions) + 3, "operations")
    operations = receiver.run_command("log", path, step="log_path")["operations"]
    expected_count = sum(version[0] == path for version in versions)
    assert_equal(len(operations), expected_count, f"operations on {path}")
    receiver.run_command("restore", path, "--at", operations[-1]["id"], step="restore")
    assert_files(receiver.directory, files | {path: versions[0][1]})
    measure_verify(receiver)
    receiver.run_command("compact", "--trust-relay", step="compact")


def measure_table(case: Case) -> None:
    """A CSV file of 20 MB."""
    relay, author, receiver = Relay(case), Device(case, "a"), Device(case, "b")
    row_count = case.scale_count(370_000)
    text = HEADER + generate_rows(case.rng, row_count)
    write_files(author.directory, {"table.csv": text})
    measure_first_transfer(relay, author, receiver)
    for row_id in case.rng.sample(range(row_count), REPEAT_COUNT):
        text = text.replace(f"\n{row_id},site-", f"\n{row_id},colony-")
        measure_edit(author, receiver, "table.csv", text)
    measure_merge(author, receiver, "table.csv")


def measure_database(case: Case) -> None:
    """An indexed SQLite database of 100 MB, which gets 20 rows per edit."""
    relay, author, receiver = Relay(case), Device(case, "a"), Device(case, "b")
    rows: list[tuple[int, str]] = []

    def insert_rows(row_count: int) -> None:
        new_rows = [
            (case.rng.getrandbits(62), case.rng.randbytes(105).hex())
            for _ in range(row_count)
        ]
        rows.extend(new_rows)
        with closing(sqlite3.connect(author.directory / "points.sqlite")) as connection:
            connection.executescript(
                "CREATE TABLE IF NOT EXISTS points (station, note);"
                "CREATE INDEX IF NOT EXISTS stations ON points (station)"
            )
            connection.executemany("INSERT INTO points VALUES (?, ?)", new_rows)
            connection.commit()

    author.directory.mkdir()
    insert_rows(case.scale_count(400_000))
    measure_first_transfer(relay, author, receiver)
    for _ in range(REPEAT_COUNT):
        insert_rows(20)
        author.run_command("commit", step="commit_edit")
        author.run_command("sync", step="push_edit")
        receiver.run_command("sync", step="pull_edit")
    with closing(sqlite3.connect(receiver.directory / "points.sqlite")) as connection:
        assert_equal(
            connection.execute("SELECT * FROM points").fetchall(), rows, "rows"
        )


def measure_many_repositories(case: Case) -> None:
    relay, device = Relay(case), Device(case, "a")
    repository_count = case.scale_count(300)
    for index in range(repository_count):
        directory = device.directory / f"site{index}"
        write_files(directory, {"notes.csv": generate_table(case.rng, 0)})
        device.run_in_home("init", directory, "--relay", relay.url)
    result = device.run_in_home("sync", "--all", step="push")
    assert_equal(result["operations_sent"], 3 * repository_count, "operations_sent")
    for _ in range(REPEAT_COUNT):
        result = device.run_in_home("sync", "--all", step="sync_unchanged")
        assert_equal(result["operations_sent"], 0, "operations_sent")
    daemon = device.start_daemon()
    daemon.wait_until_complete()
    daemon.record_start("daemon_start")
    measure_idle({"daemon_idle": daemon})
    measure_page(device, repository_count, "", 1)


def measure_shapes(case: Case) -> None:
    """Runs the `gannet-bench` beside the binary, which checks its results. Its units are in the steps' names."""
    command = [str(case.binary.with_name("gannet-bench")), "shapes", "--repeats", "1"]
    command += [
        "--only",
        "catch-up,reconnect",
        "--directory",
        str(case.directory / "s"),
    ]
    command += ["--operation-count", str(case.scale_count(300_000))]
    case.other_cores += case.device_cores
    for line in case.run_process(command).read_text().splitlines():
        name, median = line.split()[:2]
        case.record_sample(name, value=float(median))
