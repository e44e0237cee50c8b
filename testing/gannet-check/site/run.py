"""Checks the promises on a site of daemons that edit shared tables while processes and uplinks fail."""

import argparse
import asyncio
import contextlib
import json
import os
import random
import shutil
import sqlite3
import subprocess
import sys
import threading
import time

from fleet import Device, Record, Relay, Uplink
from workload import LAYER, MARKER, PRIVATE_SIZES, TABLE, Workload

CONVERGENCE_TIMEOUT_SECONDS = 120


class Site:
    def __init__(self, options):
        self.options, self.rng = options, random.Random(options.seed)
        self.directory = os.path.abspath(f"{options.directory}/site-{options.seed}")
        os.makedirs(self.directory)
        self.record = Record(f"{self.directory}.jsonl")
        self.workload = Workload(self.record)
        self.relays, self.devices, self.backup, self.purged = [], [], None, []
        self.allows_corrections = not (
            options.purge_shared and options.accept_purge_conflicts
        )

    def create_device(self, name, is_old=False):
        return Device(
            self.record,
            self.directory,
            name,
            self.options.old_gannet if is_old else self.options.gannet,
        )

    def start_processes(self):
        options, loop = self.options, asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        executable = options.old_gannet if options.old_relay else options.gannet
        self.relays.append(Relay(self.record, self.directory, "relay", executable))
        relay = self.relays[0]
        if options.mirror:
            self.relays.append(
                Relay(
                    self.record,
                    self.directory,
                    "mirror",
                    options.gannet,
                    ["--mirror", relay.url],
                )
            )
        self.devices = [
            self.create_device(f"d{index}", index >= 4 - options.old_devices)
            for index in range(4)
        ]
        self.recovery, auditor, admin = (
            self.create_device("recovery"),
            self.create_device("auditor"),
            self.devices[0],
        )
        recovery_key = self.recovery.run_json("id")["device_key"]
        self.url = admin.run_json(
            "init", admin.files, "--relay", relay.url, "--recovery-key", recovery_key
        )["url"]
        self.workload.create_shared_files(admin.files)
        for device in [*self.devices[1:], auditor]:
            admin.run_json("member", "add", device.run_json("id")["device_key"])
        admin.run_json("sync")
        for device in self.devices:
            if device is not admin:
                device.run_json("clone", self.url, device.files)
            device.uplink = Uplink(loop, relay.port)
            device.run_json(
                "remote",
                "remove",
                device.run_json("remote", "list")["remotes"][0]["name"],
            )
            device.run_json(
                "remote",
                "add",
                relay.url.replace(f":{relay.port}?", f":{device.uplink.port}?"),
            )
            device.start_process()
        for device in self.devices:
            for neighbor in self.devices:
                if neighbor is not device:
                    device.run_json(
                        "remote", "add", neighbor.url, "--name", neighbor.name
                    )

    @contextlib.contextmanager
    def run_load(self, devices):
        is_stopped = threading.Event()

        def edit_files(device, rng):
            try:
                while not is_stopped.wait(rng.expovariate(3)):
                    name = rng.choice([TABLE, TABLE, LAYER, LAYER, *PRIVATE_SIZES])
                    if name in PRIVATE_SIZES:
                        self.workload.edit_private_file(device, name, rng)
                    else:
                        self.workload.edit_shared_file(
                            device, name, rng, self.allows_corrections
                        )
                    self.workload.observe_directory(device)
            except (OSError, sqlite3.Error) as error:
                self.record.report_violation(
                    "ValidContent", f"the user of {device.name} got {error!r}"
                )

        threads = [
            threading.Thread(
                target=edit_files, args=(device, random.Random(self.rng.random()))
            )
            for device in devices
        ]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            for thread in threads:
                thread.join()

    def sleep_randomly(self, max_seconds):
        time.sleep(self.rng.uniform(0, max_seconds))

    def inject_fault(self):
        kind = self.rng.choice(
            [
                "kill",
                "kill",
                "kill",
                "pause",
                "cut",
                "backup",
                "rollback",
                "wipe",
                "purge",
                "compact",
            ]
        )
        server, device = (
            self.rng.choice(self.devices + self.relays),
            self.rng.choice(self.devices),
        )
        relay = self.rng.choice(self.relays)
        if kind == "kill":
            server.kill_process()
            self.sleep_randomly(1)
            server.start_process()
        elif kind in ("pause", "cut"):
            set_fault = server.set_paused if kind == "pause" else device.set_cut
            set_fault(True)
            self.sleep_randomly(3)
            set_fault(False)
        elif kind == "backup":
            self.backup = f"{self.directory}/backup"
            shutil.rmtree(self.backup, ignore_errors=True)
            self.relays[0].kill_process()
            shutil.copytree(self.relays[0].data, self.backup)
            self.relays[0].start_process()
        elif kind == "compact":
            if self.options.compact:
                device.run_command("compact")
                self.record.add_entry("compact", node=device.name)
        elif kind == "purge":
            # Its author keeps editing the file, so some of her deltas are concurrent with the purge.
            path = f"{device.name}-{self.rng.choice(['medium.bin', 'large.bin', 'book.xlsx'])}"
            path = (
                self.rng.choice([TABLE, LAYER]) if self.options.purge_shared else path
            )
            if self.options.purge and os.path.exists(f"{self.devices[0].files}/{path}"):
                self.devices[0].run_command(
                    "purge",
                    path,
                    "--keep-current",
                    "--recovery-home",
                    self.recovery.home,
                )
                self.record.add_entry("purge", path=path)
                if self.options.accept_purge_conflicts:
                    self.workload.conflict_paths.add(path)
        else:
            relay.replace_data(
                self.backup if kind == "rollback" and relay is self.relays[0] else None
            )
        self.sleep_randomly(1.5)

    def wait_for_convergence(self, check, devices, requires_held):
        deadline = time.time() + CONVERGENCE_TIMEOUT_SECONDS
        while True:
            statuses = [device.get_status() for device in devices]
            try:
                problems = [
                    (device.name, self.workload.list_missing(device)[:4])
                    for device in devices
                ]
            except (FileNotFoundError, sqlite3.OperationalError) as error:
                problems = [
                    ("a conflict copy was removed while it was read", [repr(error)])
                ]
            problems = [problem for problem in problems if problem[1]]
            if len({status["history_digest"] for status in statuses}) > 1:
                problems.append("the histories differ")
            for device, status in zip(devices, statuses):
                kinds = {problem["kind"] for problem in status["problems"]}
                if self.workload.conflict_paths.issuperset(status["conflicts"]):
                    kinds.discard("conflict")
                if requires_held and kinds:
                    problems.append((device.name, sorted(kinds)))
            if not problems:
                return self.record.add_entry(
                    check,
                    seconds=round(
                        time.time() - deadline + CONVERGENCE_TIMEOUT_SECONDS, 1
                    ),
                )
            if time.time() > deadline:
                return self.record.report_violation(check, str(problems))
            time.sleep(0.5)

    def clone_from_relay(self):
        shutil.rmtree(f"{self.directory}/clone", ignore_errors=True)
        clone = self.create_device("clone")
        shutil.copytree(f"{self.directory}/auditor/home", clone.home)
        clone.run_command("clone", self.url, clone.files, "--timeout", "60")
        return clone

    def audit_held(self):
        """Kills everything as soon as one device reports its new work as held, and clones from the relay alone.

        The report is its status, or the `complete` event of its restarted daemon."""
        device, uses_event = self.rng.choice(self.devices), self.rng.random() < 0.5
        with self.run_load([other for other in self.devices if other is not device]):
            if uses_event:
                device.kill_process()
            for name in PRIVATE_SIZES:
                self.workload.edit_private_file(device, name, self.rng)
            log_offset, deadline = (
                os.path.getsize(device.log_path),
                time.time() + CONVERGENCE_TIMEOUT_SECONDS,
            )
            if uses_event:
                device.start_process()
            while not (
                device.has_completed(log_offset)
                if uses_event
                else device.is_own_work_held()
            ):
                if time.time() > deadline:
                    return self.record.report_violation(
                        "DaemonConvergence",
                        f"{device.name} reports no held work, {uses_event=}",
                    )
                time.sleep(0.005)
            for server in self.relays + self.devices:
                server.kill_process()
        if self.options.plant == "Held":
            self.relays[0].replace_data()
        else:
            self.relays[0].start_process()
        shown = self.workload.read_latest_versions(self.clone_from_relay())
        for path in (f"{device.name}-{name}" for name in PRIVATE_SIZES):
            if shown.get(path) != (expected := len(self.workload.versions[path]) - 1):
                self.record.report_violation(
                    "Held",
                    f"a clone has {path} at {shown.get(path)}, expected {expected}, {uses_event=}",
                )
        self.record.add_entry(
            "HeldByEvent" if uses_event else "HeldByStatus", node=device.name
        )
        for server in self.relays[1:] + self.devices:
            server.start_process()

    def audit_takeover(self):
        """Lets one device reach the relay first, so that it leads, and then fails it until the others have converged."""
        leader = self.rng.choice(self.devices)
        followers = [device for device in self.devices if device is not leader]
        self.relays[0].kill_process()
        for device in followers:
            device.set_cut(True)
        self.relays[0].start_process()
        self.wait_for_convergence("SingleUplinkConvergence", self.devices, False)
        time.sleep(5)
        for device in followers:
            device.set_cut(False)
        with self.run_load(followers):
            time.sleep(self.rng.uniform(4, 7))
            kind = self.rng.choice(["kill", "pause", "cut"])
            set_fault = {"pause": leader.set_paused, "cut": leader.set_cut}.get(kind)
            set_fault(True) if set_fault else leader.kill_process()
            self.sleep_randomly(2)
        self.wait_for_convergence("Takeover", followers, True)
        set_fault(False) if set_fault else leader.start_process()

    def audit_direct_convergence(self):
        for device in self.devices:
            device.set_cut(True)
        with self.run_load(self.devices):
            time.sleep(3)
        self.wait_for_convergence("DirectConvergence", self.devices, False)
        for device in self.devices:
            device.set_cut(False)

    def purge_secret(self):
        """Purges a file that every replica holds."""
        admin, path = self.devices[0], f"secret-{len(self.purged)}.bin"
        self.workload.save_by_rename(admin, path, self.rng.randbytes(200_000))
        admin.run_json("commit")
        operation = next(
            file for file in admin.run_json("ls")["files"] if file["path"] == path
        )["operation_id"]
        self.wait_for_convergence("DaemonConvergence", self.devices, True)
        if self.options.plant != "Purge":
            admin.run_json("purge", path, "--recovery-home", self.recovery.home)
        self.purged.append((path, operation))

    def audit_final_state(self):
        if self.options.plant == "ForwardOnly":
            subprocess.run(
                ["sed", "-i", "2d", f"{self.devices[1].files}/{TABLE}"], check=True
            )
            self.workload.observe_directory(self.devices[1])
        if self.options.plant == "ValidContent":
            os.truncate(
                f"{self.devices[1].files}/{next(iter(self.workload.versions))}", 100
            )
            self.workload.observe_directory(self.devices[1])
        if self.options.plant == "DaemonConvergence":
            for device in self.devices[:2]:
                device.kill_process()
            for device in self.devices[:2]:
                self.workload.save_by_rename(device, "a.bin", self.rng.randbytes(900))
                device.run_json("commit")
            for device in self.devices[:2]:
                device.start_process()
            self.wait_for_convergence("DaemonConvergence", self.devices, True)
        if self.options.plant == "NoLostEdit":
            self.workload.rows[LAYER]["unwritten-0"] = 0
        for device in self.devices:
            device.kill_process()
            if errors := json.loads(device.run_command("verify").stdout).get("errors"):
                self.record.report_violation(
                    "NoManualStep", f"verify on {device.name} reports {errors}"
                )
        clone = self.clone_from_relay()
        if missing := self.workload.list_missing(clone):
            self.record.report_violation("NoLostEdit", f"a clone lacks {missing[:5]}")
        for device in [clone, *self.devices]:
            for path, operation in self.purged:
                self.record.add_count("Purge")
                if device.run_command("cat", path, "--at", operation).returncode == 0:
                    self.record.report_violation(
                        "Purge", f"{device.name} still reads {path}"
                    )
        for relay in self.relays:
            if (
                subprocess.run(
                    ["grep", "-rqa", MARKER, relay.data], check=False
                ).returncode
                != 1
            ):
                self.record.report_violation(
                    "NoCleartext", f"the marker is on the disk of {relay.name}"
                )

    def run_rounds(self):
        self.start_processes()
        for _ in range(self.options.rounds):
            with self.run_load(self.devices):
                for _ in range(self.options.faults):
                    self.inject_fault()
            self.rng.choice(
                [
                    self.audit_held,
                    self.audit_held,
                    self.audit_takeover,
                    self.audit_direct_convergence,
                ]
            )()
            if self.options.purge and not self.record.violations:
                self.purge_secret()
            if not self.record.violations:
                self.wait_for_convergence("DaemonConvergence", self.devices, True)
            if self.record.violations:
                return
        self.audit_held() if self.options.plant == "Held" else self.audit_final_state()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gannet", type=os.path.abspath)
    parser.add_argument("--directory", required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--faults", type=int, default=10, help="per round")
    parser.add_argument("--mirror", action="store_true")
    parser.add_argument("--purge", action="store_true")
    parser.add_argument(
        "--purge-shared",
        action="store_true",
        help="with --purge: purge the shared files' earlier versions",
    )
    parser.add_argument(
        "--accept-purge-conflicts",
        action="store_true",
        help="with --purge: accept the known conflicts of purged paths with concurrent edits",
    )
    parser.add_argument("--compact", action="store_true")
    parser.add_argument(
        "--old-gannet",
        type=os.path.abspath,
        help="the executable of an earlier release",
    )
    parser.add_argument(
        "--old-devices", type=int, default=0, help="how many of the four devices run it"
    )
    parser.add_argument("--old-relay", action="store_true")
    parser.add_argument(
        "--plant",
        choices=[
            "Held",
            "ForwardOnly",
            "ValidContent",
            "NoLostEdit",
            "Purge",
            "DaemonConvergence",
        ],
        help="a fault that this check must report",
    )
    site = Site(parser.parse_args())
    try:
        site.run_rounds()
    finally:
        for server in site.devices + site.relays:
            server.kill_process()
    print(
        json.dumps(
            {
                "seed": site.options.seed,
                "counts": site.record.counts,
                "violations": site.record.violations[:8],
            }
        )
    )
    if site.record.violations:
        sys.exit(1)
    shutil.rmtree(site.directory)


if __name__ == "__main__":
    main()
