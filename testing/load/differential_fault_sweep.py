"""Injects one fault at each system call of a command, recovers, and compares the result with runs that had no fault.

Usage: differential_fault_sweep.py SCENARIO[,...] KIND[,...] SECONDS_PER_SCENARIO [INDEX FOLLOW_UP], with regressions/harness on PYTHONPATH.
The victim's home and working directory are on two ext4 images. Every trial starts from the same images.
A trial is: the command with the fault, a follow-up action, the command again if it failed, and syncs.
Each fact of the result (a file, a mode, a notice, a member, a verdict) must occur in a run in which the command preceded or followed the follow-up.
KIND: kill, power, journal, home_power, work_power, eio, burst, outage, enospc, full_burst, read, read_burst, read_outage, eio_power, kill_command_power.
HOME_FS and WORK_FS select another file system of snapshot_disk.py.
"""

import atexit
import collections
import contextlib
import hashlib
import json
import os
import pathlib
import random
import re
import shutil
import sqlite3
import subprocess
import sys
import time
import traceback
import types

import power_disk
from power_disk import Disk, driver

from fault_scenarios import FOLLOW_UPS, SCENARIOS
from snapshot_disk import create_disk

root = power_disk.set_up() / "m"
root.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", root], check=True)
atexit.register(subprocess.run, ["umount", "-l", root])
injector = root / "inject_fault"
subprocess.run(["cc", "-w", "-o", injector, pathlib.Path(__file__).with_name("inject_fault.c")], check=True)
INJECTOR_KINDS = {"eio_power": "eio", "read": "eio", "read_burst": "burst", "read_outage": "outage"} | {
    kind: kind for kind in ("eio", "burst", "outage", "enospc", "full_burst", "none")
}


def normalize_text(text):
    return re.sub(r"[0-9a-f]{8,}", "ID", text)


def describe_content(file):
    content = file.read_bytes()
    if content.startswith(b"SQLite format 3"):
        with contextlib.closing(sqlite3.connect(file)) as connection:
            content = "\n".join(connection.iterdump()).encode()
    if file.suffix == ".csv":
        content = b"".join(sorted(content.splitlines()))
    return f"{len(content)} {hashlib.sha256(content).hexdigest()[:6]}"


def collect_facts(context):
    facts = set()
    for device in (context.victim, context.alice):
        name = device.root.name
        for file in sorted(device.directory.rglob("*")):
            if ".gannet" not in file.parts and not file.name.endswith(("-wal", "-shm", "-journal")):
                path = re.sub(r"\.conflict-[^./]*", ".conflict", str(file.relative_to(device.directory)))
                facts.add(f"{name} {path} {file.stat().st_mode & 0o777:o} {describe_content(file) if file.is_file() else 'directory'}")
        status = json.loads(device.run("status", "--json", expected=None).stdout)
        facts.add(f"{name} verdict {status.get('verdict')} {status.get('error', '')}")
        facts |= {
            normalize_text(f"{name} problem {problem['kind']} {[file['path'] for file in problem['files']]}")
            for problem in status.get("problems", [])
        }
        facts |= {normalize_text(f"{name} notice {notice.get('kind')} {notice.get('path')}") for notice in status.get("notices") or []}
        members = json.loads(device.run("member", "list", "--json", expected=None).stdout).get("members", [])
        facts |= {f"{name} member {member.get('name')} {member['role']}" for member in members}
    facts.add(f"verify {context.victim.run('verify', expected=None).returncode}")
    return facts | set(context.collect_facts())


def run_scenario(name, kinds, seconds):
    base = root / name
    (base / "v").mkdir(parents=True)
    home_disk, work_disk, other_disk = disks = (
        create_disk(base / "v", "h", os.environ.get("HOME_FS", "ext4")),
        create_disk(base / "v", "w", os.environ.get("WORK_FS", "ext4")),
        Disk(base, "o", 96 << 20),
    )
    relay, alice, victim = (
        driver.Relay(other_disk.path),
        driver.Device(other_disk.path, "alice"),
        driver.Device(home_disk.path, "victim"),
    )
    victim.directory = work_disk.path / "work"
    context = types.SimpleNamespace(
        relay=relay,
        alice=alice,
        victim=victim,
        other=other_disk.path,
        home=home_disk.path,
        work=work_disk.path,
        collect_facts=list,
        follow_ups=["none", "edit", "colleague"],
        sync=["sync"],
        repeats=True,
        prepare_trial=lambda: None,
    )
    command = SCENARIOS[name](context)
    relay.stop()
    for disk in disks:
        disk.unmount()
        subprocess.run(["cp", "--sparse=always", disk.image_path, f"{disk.image_path}.0"], check=True)

    def run_trial(kind, index, follow_up, order="fault"):
        for disk in disks:
            subprocess.run(["cp", "--sparse=always", f"{disk.image_path}.0", disk.image_path], check=True)
            disk.mount()
        relay.start()
        transcript, facts, calls = [], set(), []

        def run_command(device, *arguments, **options):
            result = device.run(*arguments, expected=None, **options)
            transcript.append(
                f"{device.root.name} {str(arguments)[:90]} {result.returncode} {(result.stdout + result.stderr).decode()[-420:]!r}"
            )
            if b"panicked" in result.stderr:
                facts.add("panic")
            context.output += result.stdout.decode()
            return result

        def cut_power(commits_journal):
            for disk, commits in zip((home_disk, work_disk), commits_journal):
                disk.lose_power(commits)

        context.run_command, context.output = run_command, ""
        try:
            code = 1
            context.prepare_trial()
            if order != "after":
                prefix = [
                    "timeout",
                    "40",
                    "env",
                    *["FAULT_READS=1"] * kind.startswith("read"),
                    injector,
                    base / "v",
                    base / "log",
                    INJECTOR_KINDS.get(kind, "kill"),
                    str(index),
                ]
                if command == ["daemon"]:
                    daemon = subprocess.Popen(
                        [*prefix[2:], driver.BINARY, "daemon", "--no-status-page"],
                        stdout=subprocess.PIPE,
                        stderr=open(base / "daemon.log", "w"),
                        **victim.get_options(),
                    )
                    try:
                        facts |= set(context.drive_daemon(daemon))
                    finally:
                        driver.kill(daemon), daemon.stdout.read()
                    transcript.append((base / "daemon.log").read_text()[-900:])
                else:
                    code = run_command(victim, *command, prefix=prefix).returncode
                calls = (base / "log").read_text().splitlines()
                facts |= {"hang"} if code == 124 else set()
            if kind == "kill_command_power":
                code = code and run_command(victim, *command).returncode
            if kind in ("home_power", "work_power"):
                (work_disk if kind == "home_power" else home_disk).sync_file_system()
            if "power" in kind or kind == "journal":
                cut_power([kind == "journal"] * 2)
            FOLLOW_UPS.get(follow_up, getattr(context, follow_up, None))(context)
            if context.repeats and (code or order == "twice"):
                run_command(victim, *command)
            for device in (victim, alice, victim):
                result = run_command(device, *context.sync)
            facts |= {f"last sync {result.returncode}"} | collect_facts(context)
        except (Exception, SystemExit):
            facts.add(traceback.format_exc()[-500:])
        relay.stop()
        for disk in disks:
            disk.unmount()
        return facts, calls, transcript

    references, calls = {}, {}
    for follow_up in context.follow_ups if len(sys.argv) < 5 else [sys.argv[5]]:
        runs = [run_trial("none", 99999, follow_up, order) for order in ["before", "after", "twice"][: 1 if command == ["daemon"] else 3]]
        references[follow_up], calls[False] = [facts for facts, _, _ in runs], runs[0][1]
        print(
            "REFERENCE",
            name,
            follow_up,
            runs[0][2][0][:300],
            [fact for fact in runs[0][0] if not re.search(r" [67]\d\d | member ", fact)],
            flush=True,
        )
    calls[True] = run_trial("read", 99999, "none")[1]
    trials = []
    for kind in kinds:
        keys = [call.split(" ", 1)[1] for call in calls[kind.startswith("read")]] + ["end"]
        for index, key in enumerate(keys):
            if index < 2 or keys[index - 1 : index + 2] != [key] * 3:
                weight = 0.001 if key == "end" and "power" in kind else 1 if "write" in key or "stat" in key and "/h/" in key else 0.4
                trials += [(random.random() * weight, kind, index + 9999 * (key == "end"), follow_up) for follow_up in context.follow_ups]
    if len(sys.argv) > 4:
        trials = [(0, kinds[0], int(sys.argv[4]), sys.argv[5])]
        print(*calls[kinds[0].startswith("read")], sep="\n")
    deadline, counts, signatures = time.monotonic() + seconds, collections.Counter(), collections.defaultdict(list)
    for _, kind, index, follow_up in sorted(trials):
        if time.monotonic() > deadline:
            break
        facts, trial_calls, transcript = run_trial(kind, index, follow_up)
        extra, missing = sorted(facts - set.union(*references[follow_up])), sorted(set.intersection(*references[follow_up]) - facts)
        counts[bool(extra or missing)] += 1
        if extra or missing or len(sys.argv) > 4:
            signature = f"{follow_up} EXTRA {extra} MISSING {missing}"
            signatures[signature].append(f"{kind}:{index}")
            if len(signatures[signature]) == 1:
                print("WRONG", name, kind, index, trial_calls[index : index + 1], signature[:1100])
                print(*("    " + line for line in transcript), sep="\n", flush=True)
    print("RESULT", name, "possible", len(trials), "correct", counts[False], "wrong", counts[True], list(signatures.values()), flush=True)
    shutil.rmtree(base)


for scenario in sys.argv[1].split(","):
    try:
        run_scenario(scenario, sys.argv[2].split(","), int(sys.argv[3]))
    except (Exception, SystemExit):
        print("SET-UP FAILED", scenario, traceback.format_exc()[-600:], flush=True)
