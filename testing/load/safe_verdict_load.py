"""Takes random steps on three devices, and after each audits every `safe` verdict by a clone from the relay alone.

Usage: safe_verdict_load.py SEED STEP_COUNT [OLD_NODE,...], with regressions/harness on PYTHONPATH. The listed nodes, out of relay and device0 to
device2, run GANNET_0_4_0. The steps are edits, holds, requests, evictions, purges, retention, kills, daemons, adoptions, lost indexes, and
restored homes, directories and relays. It prints the steps and exits with 1 at the first wrong verdict, or if the devices do not converge.
"""

import collections
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
import urllib.request

import driver

seed, step_count, old_nodes = int(sys.argv[1]), int(sys.argv[2]), "".join(sys.argv[3:]).split(",")
rng, root, counts, transcript = random.Random(seed), driver.set_up(), collections.Counter(), []
NEW_BINARY = driver.BINARY
PATHS = [f"{directory}/{name}" for directory in ("plots", "media") for name in ("a.bin", "b.jpg", "c.csv", "d.log")]


def select_binary(node):
    driver.BINARY = os.environ["GANNET_0_4_0"] if node in old_nodes else NEW_BINARY


def fail(message):
    print(*transcript, f"WRONG seed {seed}: {message}", sep="\n")
    if directory := os.environ.get("KEEP_DIRECTORY"):
        shutil.copytree(root, f"{directory}/seed-{seed}", symlinks=True, ignore=shutil.ignore_patterns("listeners"))
    sys.exit(1)


class Device(driver.Device):
    """`has_checked_relay` is whether it has completed a sync since the relay lost data. Until then its verdict may be stale."""

    has_checked_relay, has_intact_indexes = True, True

    def run(self, *arguments, expected=None, **options):
        select_binary(self.root.name)
        result = super().run(*arguments, expected=expected, **options)
        if arguments[0] not in ("status", "ls", "log", "id", "verify") and self.root.name != "observer":
            output = (result.stdout + result.stderr)[-160:]
            transcript.append(f"{self.root.name} {' '.join(str(word)[:40] for word in arguments)} -> {result.returncode} {output}")
        if b"panicked" in result.stderr:
            fail(f"{arguments} panicked: {result.stderr[-400:]}")
        return result

    def list_paths(self):
        return sorted(path for path in self.get_tree() if not path.startswith("archive"))

    def choose_pattern(self):
        return rng.choice([*PATHS, "plots", "media", "archive", "archive", "*", "*.csv"])


def start_relay():
    select_binary("relay")
    relay.start()


def list_operation_ids(device):
    return {entry["id"] for entry in device.get_json("log").get("operations", [])}


def audit_verdict(device, source):
    """Requires the relay to have each operation of `device`, and each of its working files that is still current."""
    counts[f"audited {source}"] += 1
    files, listing = device.get_tree(), device.get_json("ls")["files"]
    listed = {(entry["path"], entry["size"]) for entry in listing}
    sizes = {path: (device.directory / path).stat().st_size for path in files}
    if uncommitted := [path for path in files if (path, sizes[path]) not in listed and source == "status"]:
        fail(f"{device.root.name} is safe by {source}, and does not list {uncommitted}")
    for directory in (observer.home, observer.directory):
        shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(root / "observer-home", observer.home)
    observer.run("clone", url, observer.directory, "--timeout", 30)
    operation_ids = [list_operation_ids(node) for node in (device, observer)]
    if operation_ids[0] - operation_ids[1]:
        fail(f"{device.root.name} is safe by {source}, and the relay lacks {len(operation_ids[0] - operation_ids[1])} operations")
    current = {(entry["path"], entry["size"]) for entry in observer.get_json("ls")["files"]}
    digests = set(observer.get_tree().values())
    # Which order the rows of a merged file have is not part of the promise, and neither is a merge that lacks another device's version.
    missing = [
        path for path in files if (path, sizes[path]) in current and files[path] not in digests and not path.endswith((".csv", ".log"))
    ]
    missing += [path for path in files if operation_ids[0] == operation_ids[1] and files[path] not in digests]
    if missing:
        fail(f"{device.root.name} is safe by {source}, and the relay does not supply {missing}")


def edit_file(device):
    path = rng.choice(PATHS)
    file, tag = device.directory / path, len(transcript)
    transcript.append(f"{device.root.name} edits {path}")
    if path.endswith((".csv", ".log")):
        rows = "".join(f"{tag}-{index},{rng.randbytes(12).hex()}\n" for index in range(1 if file.exists() else 400))
        device.write(path, (file.read_bytes() if file.exists() else b"id,value\n") + rows.encode())
    elif file.exists() and rng.random() < 0.5:
        device.write(path, file.read_bytes() + rng.randbytes(tag + 1))
    else:
        device.write(path, rng.randbytes(rng.choice([100, 20_000, 400_000]) + tag))


def write_archive(device):
    """Writes more files than a device examines without storing a cursor of its change feed."""
    transcript.append(f"{device.root.name} writes an archive")
    for index in range(70):
        device.write(f"archive/{device.root.name}-{index}.bin", rng.randbytes(5000 + len(transcript)))


def move_file(device):
    if paths := device.list_paths():
        path = rng.choice(paths)
        action, target = rng.choice([shutil.copy, shutil.move, None]), f"{rng.choice(['plots', 'media'])}/{len(transcript)}{path[-4:]}"
        transcript.append(f"{device.root.name} {action.__name__ if action else 'deletes'} {path} {target}")
        (device.directory / target).parent.mkdir(exist_ok=True)
        action(device.directory / path, device.directory / target) if action else (device.directory / path).unlink()


def run_sync(device):
    options = rng.choice([[], [], [], ["--no-content"]])
    if device.run("sync", "--allow-mass-deletion", "--timeout", 30, *options).returncode == 0:
        device.has_checked_relay = True


def kill_command(device):
    device.run(
        *rng.choice([["sync"], ["commit"], ["compact"], ["evict", "*"]]), prefix=["timeout", "-s", "KILL", str(rng.uniform(0.005, 0.08))]
    )


def sync_with_peer(device):
    peer = rng.choice([other for other in devices if other is not device])
    select_binary(peer.root.name)
    process, peer_url = peer.serve()
    transcript.append(f"{peer.root.name} serves")
    device.run("sync", peer_url, "--timeout", 30)
    driver.kill(process)


def carry_bundle(device):
    device.run("bundle", "create", root / "bundle")
    rng.choice(devices).run("bundle", "apply", root / "bundle")


def order_transfers(device):
    if device.root.name not in old_nodes:
        pattern = device.choose_pattern()
        marks = [["priority", pattern, mark] for mark in ("hold", "hold", "last", "first", "normal")]
        device.run(*rng.choice([*marks, ["priority", "*", "normal"], ["get", pattern, "--timeout", 1]]))


def change_selection(device):
    pattern = device.choose_pattern()
    device.run(*rng.choice([["evict", pattern], ["unpin", pattern], ["pin", "*"], ["compact"], ["compact", "--off"]]))


def release_versions(device):
    commands = [["purge", rng.choice(PATHS)], ["purge", rng.choice(PATHS), "--keep-current"], ["retention", "set", "--versions", 1]]
    devices[0].run(*rng.choice(commands))
    device.run("release", "approve", "--all")


def reset_relay(_):
    relay.stop()
    backup = root / "relay-backup"
    if not backup.exists():
        transcript.append("relay is backed up")
        shutil.copytree(relay.data, backup)
    else:
        shutil.rmtree(relay.data)
        is_restored = rng.random() < 0.7
        transcript.append("relay is restored" if is_restored else "relay is wiped")
        backup.rename(relay.data) if is_restored else shutil.rmtree(backup)
        for device in devices:
            device.has_checked_relay = False
    start_relay()


def restore_state(device):
    """Backs up or restores the state of the working directory, which must then not vouch for later files."""
    backup = device.root / "state-backup"
    transcript.append(f"{device.root.name} {'restores' if backup.exists() else 'backs up'} .gannet")
    if backup.exists():
        shutil.rmtree(device.directory / ".gannet")
        backup.rename(device.directory / ".gannet")
    else:
        shutil.copytree(device.directory / ".gannet", backup, symlinks=True)


def lose_index(device):
    """Deletes one database, or puts back its earlier copy."""
    path = rng.choice(sorted(device.home.rglob("*.sqlite")))
    backup = device.root / f"backup-{path.parent.name}-{path.name}"
    files = sorted(path.parent.glob(path.name + "*"))
    action = "restores" if backup.exists() else rng.choice(["deletes", "backs up", "backs up"])
    transcript.append(f"{device.root.name} {action} {path.relative_to(device.home)}")
    if action == "backs up":
        backup.mkdir()
        for file in files:
            shutil.copy(file, backup)
        return
    device.has_intact_indexes = False
    for file in files:
        file.unlink()
    if action == "restores":
        shutil.copytree(backup, path.parent, dirs_exist_ok=True)
        shutil.rmtree(backup)
        device.has_checked_relay = False


def adopt_copy(device):
    """A new device joins with a copy of the files of `device`, and is discarded afterwards."""
    shutil.rmtree(root / "adopter", ignore_errors=True)
    if device.get_json("status").get("uncommitted") != []:
        return
    adopter, invitation = Device(root, "adopter"), devices[0].get_json("invite", "create", "--role", "reader")
    link = next(value for value in invitation.values() if str(value).startswith("gannet://join/"))
    shutil.copytree(device.directory, adopter.directory, ignore=shutil.ignore_patterns(".gannet"))
    copied_ids = list_operation_ids(device)
    run_sync(devices[0])
    if adopter.run("join", link, "--into", adopter.root, "--adopt").returncode == 0:
        counts["adoptions"] += 1
        status = adopter.get_json("status")
        # Former conflict copies count as new files (adopt13-1), and so do versions whose key has not arrived.
        edits = [edit for edit in status["uncommitted"] if ".conflict-" not in edit["path"]]
        has_keys = all(problem["kind"] != "waiting_for_key" for problem in status["problems"])
        if edits and has_keys and copied_ids <= list_operation_ids(adopter):
            fail(f"the adoption takes committed versions for edits: {edits[:3]}")


def run_daemon(device):
    """Audits the page's verdict and the `complete` event, after an edit while the daemon runs."""
    select_binary(device.root.name)
    log_path = root / "daemon.log"
    with open(log_path, "w") as log:
        daemon = driver.spawn(["daemon", "--events", "--no-discovery"], stdout=subprocess.DEVNULL, stderr=log, **device.get_options())
    transcript.append(f"{device.root.name} starts a daemon")
    deadline, source = time.monotonic() + 2, None
    while time.monotonic() < deadline and not source:
        if '"complete"' in log_path.read_text():
            source = "the event complete"
        time.sleep(0.01)
    if source and rng.random() < 0.5:
        device.has_checked_relay, source = True, None
        rng.choice([order_transfers, change_selection, release_versions])(device)
        edit_file(device)
        device.run("commit")
        page_url = re.search(r"http://\S+", device.run("status-page").stdout.decode())[0]
        # The page follows another process's commit within one poll of its store.
        time.sleep(1)
        with urllib.request.urlopen(page_url.rstrip("/") + "/status.json") as response:
            if all(repository["verdict"] == "safe" for repository in json.load(response)["repositories"]):
                source = "the page"
    driver.kill(daemon)
    if source:
        audit_verdict(device, source)


STEP_WEIGHTS = {
    edit_file: 22,
    write_archive: 2,
    move_file: 6,
    run_sync: 32,
    kill_command: 5,
    sync_with_peer: 4,
    carry_bundle: 3,
    order_transfers: 8,
    change_selection: 7,
    release_versions: 3,
    reset_relay: 3,
    restore_state: 2,
    lose_index: 4,
    adopt_copy: 3,
    run_daemon: 3,
}
select_binary("relay")
relay = driver.Relay(root, "relay", "--release-grace", "1s")
devices, observer = [Device(root, f"device{index}") for index in range(3)], Device(root, "observer")
shutil.copytree(observer.home, root / "observer-home")
url = devices[0].get_json("init", devices[0].directory, "--relay", relay.url)["url"]
for member in [*devices[1:], observer]:
    devices[0].run("member", "add", member.key, expected=(0,))
devices[0].run("sync", expected=(0,))
for member in devices[1:]:
    member.run("clone", url, member.directory, expected=(0,))
for _ in range(step_count):
    step, device = rng.choices(list(STEP_WEIGHTS), list(STEP_WEIGHTS.values()))[0], rng.choice(devices)
    step(device)
    counts["steps"] += 1
    status = device.get_json("status")
    if status.get("verdict") == "safe" and device.has_checked_relay:
        audit_verdict(device, "status")
    if "error" in status:
        fail(f"{device.root.name}: status reports {status['error']}")
    if rng.random() < 0.4:
        # Until the next sync, a compacted version whose working file has changed counts as lost, and so does what a restored index lacks.
        errors = [error for error in device.get_json("verify")["errors"] if "lost the content of file versions" not in error]
        if errors := [error for error in errors if device.has_intact_indexes or "status" in error]:
            fail(f"{device.root.name}: verify reports {errors[:3]}")
for device in devices:
    device.run("pin", "*"), device.run("release", "approve", "--all")
    if device.root.name not in old_nodes:
        device.run("priority", "*", "normal")
for device in devices * 4:
    device.run("sync", "--allow-mass-deletion", "--timeout", 30)
if any(driver.get_versions(device) != driver.get_versions(devices[0]) for device in devices):
    problems = [[(problem["kind"], problem["files"]) for problem in device.get_json("status")["problems"]] for device in devices]
    fail(
        f"the directories differ by {[set(driver.get_versions(device)) ^ set(driver.get_versions(devices[0])) for device in devices]}: {problems}"
    )
print(f"RESULT seed {seed}: {dict(counts)}")
