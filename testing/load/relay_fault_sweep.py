"""Injects one fault at each system call of a relay that takes a push, a purge, a repair or a refill, and audits it after a restart.

Usage: relay_fault_sweep.py SCENARIO[,...] KIND[,...] SECONDS_PER_SCENARIO, with regressions/harness on PYTHONPATH.
SCENARIO: push, purge, repair, rebuild. KIND: kill, power, data_power, volume_power, eio, burst, outage, enospc, read, read_burst, eio_power.
The data directory and the volume are two ext4 images, or those of RELAY_FS. A new member must get from the restarted relay alone all that
`status` reported as held, the author's next sync must complete the rest, and purged blocks must leave the packs.
With KEEP_RUNNING=1, the relay must also recover from a transient fault before its restart.
"""

import atexit
import collections
import os
import pathlib
import random
import shutil
import subprocess
import sys
import time

import power_disk
from power_disk import driver

from snapshot_disk import create_disk

root = power_disk.set_up() / "m"
root.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", root], check=True)
atexit.register(subprocess.run, ["umount", "-l", root])
injector = root / "inject_fault"
subprocess.run(["cc", "-w", "-o", injector, pathlib.Path(__file__).with_name("inject_fault.c")], check=True)
INJECTOR_KINDS = {"eio_power": "eio", "read": "eio", "read_burst": "burst"} | {
    kind: kind for kind in ("eio", "burst", "outage", "enospc", "none")
}


def run_scenario(name, kinds, seconds):
    base, rng = root / name, random.Random(1)
    (base / "r").mkdir(parents=True), (base / "devices").mkdir()
    data_disk, volume_disk = disks = [create_disk(base / "r", disk, os.environ.get("RELAY_FS", "ext4")) for disk in "dv"]

    def start_relay(*options, prefix=()):
        arguments = [
            "relay",
            "--data",
            data_disk.path / "data",
            "--volume",
            volume_disk.path / "v",
            "--identity",
            base / "identity",
            "--listen",
            "127.0.0.1:7440",
        ]
        process = subprocess.Popen(
            [*prefix, driver.BINARY, *arguments, *options], stdout=subprocess.PIPE, stderr=open(base / "relay.log", "a"), text=True
        )
        driver.processes.append(process)
        return process, process.stdout.readline().strip()

    def stop_relay(process):
        driver.kill(process)
        process.stdout.read()
        driver.processes.remove(process)

    process, relay_url = start_relay()
    author, auditor, recovery = (driver.Device(base / "devices", device) for device in ("author", "auditor", "recovery"))
    url = author.get_json("init", author.directory, "--relay", relay_url, "--recovery-key", recovery.key)["url"]
    author.run("member", "add", auditor.key)
    for index in range(12):
        author.write(f"{'secret' if index % 2 else 'kept'}/{index}.bin", rng.randbytes(9000))
        author.run("sync")
    packs = b"".join(file.read_bytes() for file in volume_disk.path.rglob("*.pack"))
    held_tree = author.get_tree()
    if name == "purge":
        author.run("purge", "secret", "--recovery-home", recovery.home)
        held_tree = author.get_tree()
    author.write("new.bin", rng.randbytes(600_000)), author.write("small.txt", b"small\n")
    author.write("kept/0.bin", (author.directory / "kept/0.bin").read_bytes() + b"appended"), author.run("commit")
    del held_tree["kept/0.bin"]
    stop_relay(process)
    if name == "rebuild":
        [file.unlink() for file in data_disk.path.rglob("*.sqlite*")]
    shutil.copytree(base / "devices", base / "devices.0")
    for disk in disks:
        disk.unmount()
        subprocess.run(["cp", "--sparse=always", disk.image_path, f"{disk.image_path}.0"], check=True)

    def count_pack_bytes():
        return sum(len(file.read_bytes().replace(b"\0", b"")) for file in volume_disk.path.rglob("*") if file.is_file())

    def run_trial(kind, index):
        for disk in disks:
            subprocess.run(["cp", "--sparse=always", f"{disk.image_path}.0", disk.image_path], check=True)
            disk.mount()
        driver.restore_directory(base / "devices.0", base / "devices")
        (base / "relay.log").write_text("")
        prefix = [
            "env",
            *["FAULT_READS=1"] * kind.startswith("read"),
            injector,
            base / "r",
            base / "log",
            INJECTOR_KINDS.get(kind, "kill"),
            str(index),
        ]
        process, printed_url = start_relay(*["--repair"] * (name == "repair"), prefix=prefix)
        errors, is_held = [], False
        if printed_url:
            author.run("sync", "--timeout", 4, expected=None)
            is_held = author.get_json("status")["verdict"] == "safe"
            time.sleep(1.3 * (name == "purge"))
            if os.environ.get("KEEP_RUNNING") and process.poll() is None:
                for _ in range(5):
                    codes = [author.run("sync", "--timeout", 8, expected=None).returncode]
                    command = ["sync"] if auditor.directory.exists() else ["clone", url, auditor.directory]
                    codes.append(auditor.run(*command, "--timeout", 8, expected=None).returncode)
                    if not any(codes) and author.get_tree() == auditor.get_tree():
                        break
                    time.sleep(3)
                else:
                    errors.append(f"the running relay does not recover, exit statuses {codes}")
                is_held = is_held or not errors
                driver.restore_directory(base / "devices.0/auditor", auditor.root)
        stop_relay(process)
        calls = (base / "log").read_text().splitlines()
        if "power" in kind:
            {"data_power": volume_disk.sync_file_system, "volume_power": data_disk.sync_file_system}.get(kind, list)()
            [disk.lose_power() for disk in disks]
        process, printed_url = start_relay()
        if not printed_url:
            errors.append("the relay does not start")
        else:
            auditor.run("clone", url, auditor.directory, "--timeout", 20, expected=None)
            expected = author.get_tree() if is_held else held_tree
            errors += [f"held {path} is absent" for path, digest in expected.items() if auditor.get_tree().get(path) != digest][:3]
            codes = [device.run("sync", "--timeout", 20, expected=None).returncode for device in (author, auditor)]
            if any(codes) or author.get_tree() != auditor.get_tree():
                errors.append(f"no convergence, exit statuses {codes}")
            deadline = time.monotonic() + 12
            while name == "purge" and count_pack_bytes() > len(packs) // 2 + limit_bytes and time.monotonic() < deadline:
                time.sleep(0.2)
            if time.monotonic() >= deadline:
                errors.append(f"the packs have {count_pack_bytes() - len(packs) // 2 - limit_bytes} bytes too many")
        stop_relay(process)
        if errors:
            print(
                "WRONG",
                name,
                kind,
                index,
                calls[index : index + 1],
                is_held,
                errors,
                repr((base / "relay.log").read_text()[-500:]),
                flush=True,
            )
        for disk in disks:
            disk.unmount()
        return calls, bool(errors)

    limit_bytes = 625_000
    calls = {False: run_trial("none", 99999)[0], True: run_trial("read", 99999)[0]}
    trials = [(kind, index) for kind in kinds for index in range(len(calls[kind.startswith("read")]) + 1)]
    trials.sort(key=lambda trial: random.random() * (3 if trial[0].startswith("read") else 1))
    deadline, counts = time.monotonic() + seconds, collections.Counter()
    for trial in trials:
        if time.monotonic() < deadline:
            counts[run_trial(*trial)[1]] += 1
    print("RESULT relay", name, "possible", len(trials), "correct", counts[False], "wrong", counts[True], flush=True)
    shutil.rmtree(base)


for scenario in sys.argv[1].split(","):
    run_scenario(scenario, sys.argv[2].split(","), int(sys.argv[3]))
