"""Injects one fault at each modifying system call of a command on merged files, recovers, and checks the rows.

Usage: merged_file_fault_sweep.py SCENARIO[,SCENARIO...] KIND[,KIND...] SECONDS_PER_SCENARIO [INDEX EDITS], with regressions/harness on PYTHONPATH.
KIND is kill, power, journal (power loss after a journal commit), eio or enospc. EDITS is 1 if the user edits before recovery.
Every trial starts from the same ext4 images, so inodes and change times are those of the set-up.
"""

import atexit
import collections
import contextlib
import os
import pathlib
import random
import re
import shutil
import sqlite3
import subprocess
import sys
import time

import power_disk
from power_disk import Disk, driver

PATHS = ["a.csv", "g.gpkg", "w.sqlite"]
temporary_root = power_disk.set_up()
root = temporary_root / "m"
root.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", root], check=True)
atexit.register(subprocess.run, ["umount", "-l", root])
injector = root / "inject_fault"
subprocess.run(["cc", "-w", "-o", injector, pathlib.Path(__file__).with_name("inject_fault.c")], check=True)


def connect_database(file):
    return contextlib.closing(sqlite3.connect(file, isolation_level=None))


def read_rows(file):
    if file.suffix == ".csv":
        return sorted(tuple(line.split(",")[:2]) for line in file.read_text().splitlines()[1:])
    with connect_database(file) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return sorted(connection.execute("SELECT tag, stage FROM nests"))


def insert_row(device, tag, paths=PATHS):
    for path in paths:
        file, note = device.directory / path, random.Random(tag).randbytes(100).hex()
        if path.endswith("csv"):
            with open(file, "a") as stream:
                stream.write(f"{tag},new,{note}\n")
                stream.flush()
                os.fsync(stream.fileno())
        else:
            with connect_database(file) as connection:
                connection.execute(
                    "INSERT INTO nests (fid, tag, stage, note) VALUES (?, ?, 'new', ?)",
                    [None if path.endswith("gpkg") else int.from_bytes(tag.encode()[-6:], "big"), tag, note],
                )


def update_row(device, tag, stage, paths=PATHS):
    for path in paths:
        file = device.directory / path
        if path.endswith("csv"):
            file.write_text(re.sub(f"(?m)^{tag},[a-z]*,", f"{tag},{stage},", file.read_text()))
        else:
            with connect_database(file) as connection:
                connection.execute("UPDATE nests SET stage = ? WHERE tag = ?", [stage, tag])


def create_files(device):
    device.write(".gannetmerge", b"*.sqlite\n")
    device.write("a.csv", b"tag,stage,note\n")
    feature = '{"type":"Feature","geometry":{"type":"Point","coordinates":[1,1]},"properties":{"tag":"x","stage":"x","note":"x"}}'
    subprocess.run(
        ["ogr2ogr", "-f", "GPKG", device.directory / "g.gpkg", "/vsistdin/", "-nln", "nests", "-lco", "SPATIAL_INDEX=NO"],
        input=feature,
        text=True,
        check=True,
    )
    with connect_database(device.directory / "g.gpkg") as connection:
        connection.execute("DELETE FROM nests")
    with connect_database(device.directory / "w.sqlite") as connection:
        connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE nests (fid INTEGER PRIMARY KEY, tag TEXT, stage TEXT, note TEXT)")
    for index in range(60):
        insert_row(device, f"t{index}")


def run_scenario(scenario, kinds, seconds):
    name, _, extension = scenario.partition(":")
    path = next(path for path in PATHS if path.endswith(extension))
    base = root / scenario.replace(":", "_")
    base.mkdir()
    disks = disk, other_disk = Disk(base, "v", 96 << 20), Disk(base, "o", 96 << 20)
    relay, alice, victim = driver.Relay(other_disk.path), driver.Device(other_disk.path, "alice"), driver.Device(disk.path, "victim")
    url = victim.get_json("init", victim.directory, "--relay", relay.url, "--member-name", "victim")["url"]
    create_files(victim)
    victim.run("member", "add", alice.key, "--name", "alice")
    victim.run("sync")
    alice.run("clone", url, alice.directory)
    first_operation = victim.get_json("ls")["files"][1]["operation_id"]
    expected = {path: {f"t{index}": "new" for index in range(60)} for path in PATHS}

    def edit_files(device, tag, corrected_tag, paths=PATHS):
        insert_row(device, tag, paths)
        update_row(device, corrected_tag, tag[:5], paths)
        for path in paths:
            expected[path] |= {tag: "new", corrected_tag: tag[:5]}

    edit_files(alice, "alice1", "t1")
    edit_files(victim, "victim1", "t2")
    if name in ("choose", "keep"):
        update_row(alice, "t9", "left", [path]), update_row(victim, "t9", "right", [path])
        expected[path]["t9"] = "left"
    alice.run("sync"), victim.run("commit")
    command = ["sync"]
    if name not in ("receive", "daemon"):
        victim.run("sync"), alice.run("sync")
    if name in ("remerge", "edit"):
        edit_files(alice, "alice2", "t3")
        alice.run("sync")
    if name == "edit":
        edit_files(victim, "victim2", "t4")
    elif name == "choose":
        command = ["resolve", path, "--merge", "--prefer", "alice"]
    elif name == "keep":
        (copy,) = victim.directory.glob("*.conflict-*" + extension)
        command, expected[path] = ["resolve", path, "--keep", copy.name], dict(read_rows(copy))
    elif name == "record":
        command = ["resolve", path]
    elif name == "restore":
        command, expected = ["restore", ".", "--at", first_operation], {path: {f"t{index}": "new" for index in range(60)} for path in PATHS}
    elif name in ("undelete", "undelete_committed"):
        for file in PATHS if name == "undelete" else [path]:
            (victim.directory / file).unlink()
        if name == "undelete_committed":
            victim.run("sync")
        command = ["restore", "." if name == "undelete" else path]
    elif name == "purge":
        command = ["purge", path, "--keep-current"]
    elif name == "repair":
        for file in [*victim.home.rglob("blocks.sqlite*"), *victim.directory.glob(".gannet/state.sqlite")]:
            with open(file, "r+b") as stream:
                stream.write(b"\xff" * 8192)
        command = ["verify", "--repair"]
    if name == "daemon":
        command = ["daemon"]
    relay.stop()
    for each in disks:
        each.unmount()
        subprocess.run(["cp", "--sparse=always", each.image_path, f"{each.image_path}.0"], check=True)

    def run_trial(kind, index, edits):
        for each in disks:
            subprocess.run(["cp", "--sparse=always", f"{each.image_path}.0", each.image_path], check=True)
            each.mount()
        relay.start()
        errors, transcript, rows = [], [], {path: dict(table) for path, table in expected.items()}

        def run_command(device, *arguments, **options):
            result = device.run(*arguments, expected=None, **options)
            transcript.append(f"{device.root.name} {arguments} {result.returncode} {(result.stdout + result.stderr).decode()[-450:]!r}")
            if b"panicked" in result.stderr:
                errors.append("panic")
            return result

        try:
            prefix = [injector, disk.path, base / "log", "kill" if kind in ("power", "journal") else kind, str(index)]
            result = run_command(victim, *command, prefix=(["timeout", "4"] if name == "daemon" else []) + prefix)
            calls = (base / "log").read_text().splitlines()
            if kind in ("power", "journal"):
                disk.lose_power(kind == "journal")
            is_replacing = name in ("keep", "restore", "undelete", "undelete_committed")
            if result.returncode == 0 and command[0] in ("restore", "resolve"):
                errors += [
                    f"exit 0 with other rows in {path}"
                    for path in PATHS
                    if not (victim.directory / path).exists() or read_rows(victim.directory / path) != sorted(rows[path].items())
                ]
            if result.returncode and command[0] not in ("sync", "daemon") and (is_replacing or name == "repair" or not edits):
                if name != "repair" and not name.startswith("undelete") and index % 2:
                    run_command(victim, "sync")
                run_command(victim, *command)
            if edits:
                present = [path for path in PATHS if (victim.directory / path).exists()]
                insert_row(victim, "after", present)
                transcript.append(f"edit {present}")
                for each in present:
                    rows[each]["after"] = "new"
                if name == "choose":
                    run_command(victim, *command)
            else:
                insert_row(
                    alice,
                    "later",
                    [
                        each
                        for each in PATHS
                        if (alice.directory / each).exists()
                        and not (name in ("keep", "choose", "undelete_committed") and each == path)
                        and name != "restore"
                    ]
                    if index % 3 == 0
                    else [],
                )
                for each in PATHS:
                    if "later" in dict(read_rows(alice.directory / each)):
                        rows[each]["later"] = "new"
                if index % 3 == 0:
                    run_command(alice, "sync")
            for device in (victim, alice, victim):
                result = run_command(device, "sync")
            if result.returncode:
                errors.append("last sync failed")
            for device in (victim, alice):
                names = sorted(
                    name for name in device.get_tree() if name != ".gannetmerge" and not name.endswith(("-wal", "-shm", "-journal"))
                )
                if names != PATHS:
                    errors.append(f"{device.root.name} files {names}")
                for each in set(PATHS) & set(names):
                    actual, expected_rows = collections.Counter(read_rows(device.directory / each)), collections.Counter(rows[each].items())
                    if actual != expected_rows:
                        errors.append(
                            f"{device.root.name} {each} missing {list(expected_rows - actual)[:5]} extra {list(actual - expected_rows)[:5]}"
                        )
            status = victim.get_json("status", expected=None)
            if status.get("verdict") != "safe" and name != "purge" or status.get("notices"):
                errors.append(f"status {status.get('verdict')} {str(status.get('problems'))[:400]} {str(status.get('notices'))[:300]}")
        except Exception as error:
            errors.append(repr(error))
        if errors or len(sys.argv) > 4:
            print("WRONG" if errors else "OK", scenario, kind, index, int(edits), calls[index : index + 1], errors, flush=True)
            print(*("    " + line for line in calls[max(0, index - 4) : index + 1] + transcript), sep="\n", flush=True)
        relay.stop()
        for each in disks:
            each.unmount()
        return calls, bool(errors)

    if len(sys.argv) > 4:
        return print(*run_trial(kinds[0], int(sys.argv[4]), sys.argv[5] == "1")[0], sep="\n")
    calls, _ = run_trial("none", 99999, False)
    # Of a run of writes to one file, only the first, second and last are tried. Calls in the working directory come first.
    keys = [call.split(" ", 1)[1] for call in calls]
    indexes = [index for index, key in enumerate(keys) if index < 2 or keys[index - 2 : index + 2] != [key] * 4]
    trials = [(kind, index, edits) for kind in kinds for index in indexes for edits in (False, True)]
    trials.sort(
        key=lambda trial: (
            random.random() * (1 if "write" in keys[trial[1]] and "/." in keys[trial[1]] or "/home/" in keys[trial[1]] else 0.3)
        )
    )
    deadline, counts = time.monotonic() + seconds, collections.Counter()
    for trial in trials:
        if time.monotonic() > deadline:
            break
        counts[run_trial(*trial)[1]] += 1
    print("RESULT", scenario, "calls", len(calls), "possible", len(trials), "correct", counts[False], "wrong", counts[True], flush=True)
    shutil.rmtree(base)


for scenario in sys.argv[1].split(",") if __name__ == "__main__" else []:
    run_scenario(scenario, sys.argv[2].split(","), int(sys.argv[3]))
