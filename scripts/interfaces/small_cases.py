"""Cases with small inputs, whose times are fixed costs. Each figure is a median of `REPEAT_COUNT` samples."""

import time
from contextlib import ExitStack

from .clients import measure_gateway, measure_page
from .harness import Case, Device, Relay, Server, assert_equal, wait_until
from .inputs import (
    HEADER,
    assert_files,
    generate_rows,
    read_optional_text,
    write_files,
)

REPEAT_COUNT = 11
SETTLE_DURATION_S, IDLE_DURATION_S = 4, 8


def generate_tiny_files(case: Case) -> dict[str, str]:
    """Returns four inline files, and one of 20 kB that is stored in blocks."""
    row_counts = {"a.csv": 10, "b.csv": 10, "c.csv": 30, "d.csv": 50, "large.csv": 400}
    return {
        path: HEADER + generate_rows(case.rng, row_count)
        for path, row_count in row_counts.items()
    }


def measure_unchanged(device: Device, repeat_count: int) -> None:
    for _ in range(repeat_count):
        result = device.run_command("sync", step="sync_unchanged")
        assert_equal(result["operations_received"], 0, "operations_received")
        status = device.run_command("status", step="status")
        assert_equal(status["verdict"], "safe", "verdict")


def measure_edit(author: Device, receiver: Device, path: str, text: str) -> None:
    write_files(author.directory, {path: text})
    result = author.run_command("commit", step="commit_edit")
    assert_equal(len(result["operation_ids"]), 1, "committed operations")
    author.run_command("sync", step="push_edit")
    receiver.run_command("sync", step="pull_edit")
    assert_equal((receiver.directory / path).read_text(), text, path)


def measure_merge(author: Device, receiver: Device, path: str) -> str:
    """Appends a row to `path` on both devices, and returns the merged text."""
    text = (author.directory / path).read_text()
    row_count = text.count("\n")
    rows = [generate_rows(author.case.rng, 1, row_count + index) for index in (0, 1)]
    write_files(author.directory, {path: text + rows[0]})
    write_files(receiver.directory, {path: text + rows[1]})
    author.run_command("sync")
    receiver.run_command("sync", step="merge")
    author.run_command("sync")
    merged_text = (receiver.directory / path).read_text()
    expected_texts = (text + rows[0] + rows[1], text + rows[1] + rows[0])
    assert_equal(merged_text in expected_texts, True, f"{path} has both rows")
    assert_equal((author.directory / path).read_text(), merged_text, path)
    return merged_text


def measure_verify(device: Device) -> None:
    assert_equal(device.run_command("verify", step="verify")["errors"], [], "errors")


def measure_export(device: Device, expected_files: dict[str, str]) -> None:
    if not device.case.has_command("tag"):
        return
    output_directory = device.case.directory / f"{device.name}-export"
    device.run_command("tag", "paper", step="tag")
    device.run_command("export", output_directory, "--at", "paper", step="export")
    (output_directory / "SHA256SUMS").unlink()
    assert_files(output_directory, expected_files)


def measure_tiny_repository(case: Case) -> None:
    relay = Relay(case)
    for index in range(REPEAT_COUNT):
        author, receiver = (Device(case, f"{name}{index}") for name in "ab")
        files = generate_tiny_files(case)
        author.run_in_home("id", step="id")
        url = author.create_repository(relay, [receiver], step="init")
        write_files(author.directory, files)
        author.run_command("commit", step="commit")
        author.run_command("sync", step="push")
        receiver.clone_repository(url, step="clone")
        assert_files(receiver.directory, files)
        files["a.csv"] += generate_rows(case.rng, 1, 10)
        measure_edit(author, receiver, "a.csv", files["a.csv"])
        measure_unchanged(receiver, 1)
        log = receiver.run_command("log", "a.csv", step="log")
        assert_equal(len(log["operations"]), 2, "operations on a.csv")
        listing = receiver.run_command("ls", step="ls")
        assert_equal([file["path"] for file in listing["files"]], sorted(files), "ls")
        text = receiver.print_file("large.csv", "cat").read_text()
        assert_equal(text, files["large.csv"], "output of cat")
        files["b.csv"] = measure_merge(author, receiver, "b.csv")
        (author.directory / "large.csv").unlink()
        author.run_command("commit")
        author.run_command("restore", "large.csv", step="restore")
        measure_verify(receiver)
        receiver.run_command("compact", "--trust-relay", step="compact")
        assert_files(author.directory, files)
        assert_files(receiver.directory, files)
        measure_export(receiver, files)
    measure_gateway(receiver, "", len(files), "large.csv")


def measure_idle(servers: dict[str, Server]) -> None:
    """Records each server's CPU milliseconds per second."""
    time.sleep(SETTLE_DURATION_S)
    with ExitStack() as stack:
        for step, server in servers.items():
            stack.enter_context(server.measure_usage(step, IDLE_DURATION_S))
        time.sleep(IDLE_DURATION_S)


def start_daemon_pair(case: Case) -> tuple[Relay, Device, Device, dict[str, str]]:
    relay, author, receiver = Relay(case), Device(case, "a"), Device(case, "b")
    files = generate_tiny_files(case)
    url = author.create_repository(relay, [receiver])
    write_files(author.directory, files)
    author.run_command("sync")
    receiver.clone_repository(url)
    return relay, author, receiver, files


def measure_saves(
    author: Device, receiver: Device, daemons: list[Server], path: str, save_count: int
) -> None:
    """Appends rows to `path`. The time until it is visible includes the daemon's delay of 400 ms."""
    case, text = author.case, (author.directory / path).read_text()
    with (
        daemons[0].measure_usage("save_sender", save_count),
        daemons[1].measure_usage("save_receiver", save_count),
    ):
        for _ in range(save_count):
            text += generate_rows(case.rng, 1, text.count("\n"))
            with case.measure_wall_time("save_to_visible"):
                write_files(author.directory, {path: text})
                wait_for_text(receiver, path, text)
            time.sleep(0.2)


def wait_for_text(device: Device, path: str, text: str) -> None:
    wait_until(lambda: read_optional_text(device.directory / path) == text, path)


def measure_daemons(case: Case) -> None:
    _, author, receiver, files = start_daemon_pair(case)
    for _ in range(REPEAT_COUNT):
        daemon = author.start_daemon()
        daemon.wait_until_complete()
        daemon.record_start("start")
        daemon.stop_process()
    daemons = [author.start_daemon(), receiver.start_daemon(cores=case.other_cores)]
    for daemon in daemons:
        daemon.wait_until_complete()
    measure_saves(author, receiver, daemons, "large.csv", REPEAT_COUNT)
    measure_page(author, 1, "", len(files))


def measure_idle_servers(case: Case) -> None:
    relay, author, _, _ = start_daemon_pair(case)
    daemon = author.start_daemon()
    daemon.wait_until_complete()
    measure_idle({"daemon": daemon, "relay": relay})


def measure_relay(case: Case) -> None:
    for index in range(REPEAT_COUNT):
        for step in "first_start", "restart":
            relay = Relay(case, case.directory / f"relay{index}")
            relay.record_start(step)
            relay.stop_process()
    relay, author, receiver, files = start_daemon_pair(case)
    sync_count = 50
    with relay.measure_usage("unchanged_sync", sync_count):
        for _ in range(sync_count):
            author.run_command("sync")
    with relay.measure_usage("push_and_pull", sync_count):
        for index in range(sync_count):
            files["large.csv"] += generate_rows(case.rng, 1, 400 + index)
            write_files(author.directory, {"large.csv": files["large.csv"]})
            author.run_command("sync")
            receiver.run_command("sync")
            assert_files(receiver.directory, files)


def measure_library(case: Case) -> None:
    """Runs the `field_device` examples, which check their results and print microseconds."""
    relay = Relay(case)
    for language, command in case.library_commands.items():
        admin = Device(case, language)
        admin.create_repository(relay)
        links = [admin.run_command("invite", "create")["invitation"] for _ in range(2)]
        admin.run_command("sync")
        directory = case.directory / f"{language}-devices"
        output_path = case.run_process([*command, directory, *links])
        for name, microseconds in map(str.split, output_path.read_text().splitlines()):
            case.record_sample(f"{language}_{name}", wall_ms=int(microseconds) / 1000)
