"""Random relay storage faults, with a checker. Usage: relay_storage_faults.py SEED [STEP_COUNT]. Needs GANNET_0_3_0.

Checks: a `safe` device's files can be cloned from the relay alone; at the end every unpurged version is readable,
every device is `safe` and verifies, and the relay has erased the purged content. Exits 1 on a violation.
The `space` check also reports a damaged or torn copy of an unpurged block, which stays until its pack is compacted.
"""

import pathlib
import random
import re
import sqlite3
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from relay_driver import *

seed = int(sys.argv[1])
rng, root = random.Random(seed), set_up()
volumes = [root / "volume-1", root / "volume-2"]
old_binary = pathlib.Path(os.environ["GANNET_0_3_0"])
relay = Relay(
    root, "relay", "--volume", volumes[0], "--volume", volumes[1], "--release-grace", "2s", binary=old_binary if seed % 4 == 0 else BINARY
)
recovery = Device(root, "recovery")
url, devices = create_team(
    root, relay.url, ["admin", "writer", "other"], "--recovery-key", recovery.key, binary=old_binary if seed % 4 == 0 else BINARY
)
admin, auditor = devices[0], add_member(root, devices[0], "auditor")
admin.run("sync")
shutil.copytree(auditor.home, root / "auditor-home")
versions, purged, trace, violations, offline = [], set(), [], [], set()


def record(*values):
    trace.append(" ".join(map(str, values)))


def sync_device(device, *arguments):
    result = device.run("sync", "--timeout", 20, *arguments, expected=None)
    record("sync", device.root.name, *arguments, describe_result(result)[:300])
    if result.returncode not in (0, 3):
        violations.append(f"sync: {describe_result(result)}")
    return result.returncode


def clone_fresh():
    restore_directory(root / "auditor-home", auditor.home)
    shutil.rmtree(auditor.directory, ignore_errors=True)
    return auditor.run("clone", url, auditor.directory, "--timeout", 20, expected=None)


def list_packs():
    return sorted(
        (path for volume in volumes for path in volume.glob("*.pack") if path.stat().st_size), key=lambda path: path.stat().st_mtime
    )


def toggle_volume(volume):
    hidden = volume.with_suffix(".hidden")
    if volume in offline:
        shutil.rmtree(volume, ignore_errors=True)
        hidden.rename(volume)
    else:
        volume.rename(hidden)
        volume.mkdir()
    offline.symmetric_difference_update([volume])


def commit_file(device, path, content):
    device.write_file(path, content)
    device.run("commit")
    operation = device.get_json("log", path)["operations"][0]["id"]
    versions.append((path, operation, content))
    record("write", device.root.name, path, len(content), operation[:8])


ACTIONS = ["write"] * 6 + ["edit"] * 3 + ["sync"] * 6 + ["audit"] * 4 + ["backup"] * 3 + ["purge"] * 2
ACTIONS += [
    "restore",
    "restore_volume",
    "restore_data",
    "kill",
    "volume",
    "volume",
    "rot",
    "truncate",
    "relay_index",
    "device_index",
    "compact",
    "uncompact",
]
step_count = int(sys.argv[2]) if len(sys.argv) > 2 else 70
for step in range(step_count):
    action, device = rng.choice(ACTIONS), rng.choice(devices)
    if step == step_count // 4 and seed % 4 == 0:
        relay.stop()
        relay.binary = admin.binary = devices[1].binary = BINARY
        relay.start()
    if relay.binary != BINARY and action not in ("write", "edit", "sync", "backup"):
        continue
    record(f"[{step}]", action, device.root.name)
    if action == "write":
        commit_file(device, f"{device.root.name}-{step}.bin", rng.randbytes(rng.choice([6000, 30_000, 300_000, 1_500_000])))
        if rng.random() < 0.7:
            sync_device(device)
    elif action == "edit":
        paths = sorted(path for path in device.get_tree() if path.startswith(device.root.name) and path not in purged)
        if paths:
            path = rng.choice(paths)
            commit_file(device, path, device.read_file(path) + rng.randbytes(5000))
    elif action == "sync":
        sync_device(device, *["--no-content"] * (rng.random() < 0.3))
    elif action == "audit":
        # A device of 0.3.0 checks its acknowledgements only in a sync with content.
        sync_device(device, *["--no-content"] * (rng.random() < 0.4 and device.binary == BINARY))
        if device.get_verdict()[0] == "safe":
            result = clone_fresh()
            absent = [path for path in device.get_tree() if path not in auditor.get_tree() and path not in purged]
            record("audited", absent)
            if absent:
                violations.append(f"step {step}: {device.root.name} is safe, but a clone lacks {absent}: {describe_result(result)}")
    elif action == "backup" and not offline:
        for path in [relay.data, *volumes]:
            back_up_directory(path, root / "backup" / path.name, "--quiet")
    elif action == "purge":
        sync_device(admin)
        if paths := sorted(set(admin.get_tree()) - purged):
            path = rng.choice(paths)
            owner = next(other for other in devices if path.startswith(other.root.name))
            sync_device(owner), sync_device(admin)
            record("purge", path, admin.run("purge", path, "--recovery-home", recovery.home, expected=None).returncode)
            purged.add(path)
            sync_device(admin)
            time.sleep(rng.choice([0, 1.5]))
    elif action == "device_index" and device.binary == BINARY:
        for path in device.home.rglob("blocks.sqlite*"):
            path.unlink()
    elif action in ("compact", "uncompact") and device.binary == BINARY:
        record(describe_result(device.run("compact", *["--off"] * (action == "uncompact"), expected=None))[:100])
    elif action in ("restore", "restore_volume", "restore_data", "kill", "volume", "rot", "truncate", "relay_index"):
        relay.stop(signal.SIGKILL)
        arguments, packs = [], list_packs()
        if action.startswith("restore") and (root / "backup").exists() and not offline:
            for path in {"restore": [relay.data, *volumes], "restore_volume": [rng.choice(volumes)], "restore_data": [relay.data]}[action]:
                record("restored", path.name)
                restore_directory(root / "backup" / path.name, path)
        elif action == "volume":
            toggle_volume(next(iter(offline)) if offline else rng.choice(volumes))
            record("offline", [path.name for path in offline])
        elif action in ("rot", "truncate") and packs:
            pack = rng.choice(packs)
            offset = rng.randrange(pack.stat().st_size)
            with pack.open("r+b") as file:
                file.seek(offset)
                file.write(b"damage") if action == "rot" else file.truncate()
            arguments = ["--repair"] * (action == "rot")
            shutil.rmtree(root / "backup", ignore_errors=True) if action == "rot" else None
        elif action == "relay_index":
            for path in relay.data.rglob("blocks.sqlite*"):
                path.unlink()
        relay.start(*arguments)
if offline:
    relay.stop()
    toggle_volume(next(iter(offline)))
    relay.start()
exit_codes = [sync_device(device) for device in devices * 3][-3:]
if any(exit_codes):
    violations.append(f"final sync exit codes {exit_codes}")
for device in devices:
    verdict, verification = device.get_verdict(), device.run("verify", expected=None)
    if verdict[0] != "safe" or verification.returncode:
        violations.append(f"{device.root.name}: {verdict}, verify {describe_result(verification)}")
clone_fresh()
if auditor.get_tree() != admin.get_tree():
    violations.append("the clone's tree differs")
for path, operation, _ in versions:
    auditor.run("cat", path, "--at", operation, expected=None)
sync_device(auditor)
for path, operation, content in versions:
    if path not in purged and (result := auditor.run("cat", path, "--at", operation, expected=None)).stdout != content:
        violations.append(f"{path} at {operation[:8]} is unreadable: {result.stderr[-200:]}")
live_bytes = sum(max(len(content) for other, _, content in versions if other == path) for path in {path for path, *_ in versions} - purged)
limit_bytes = sum(len(content) + 3000 for path, _, content in versions if path not in purged) * 1.07 + 100_000


def measure_pack_bytes():
    try:
        return sum(len(pack.read_bytes().replace(b"\0", b"")) for pack in list_packs())
    except FileNotFoundError:
        return 1 << 40


if not wait_until(lambda: measure_pack_bytes() <= min(limit_bytes, relay.get_metric("block_bytes") * 1.01 + 20_000), 15, 1):
    relay_bytes = relay.get_metric("block_bytes")
    relay.stop()
    index = sqlite3.connect(next(relay.data.rglob("blocks.sqlite")))
    locations = {row[0]: row[1:] for row in index.execute("SELECT b.id, p.name, b.offset FROM blocks b JOIN packs p ON p.number = b.pack")}
    for pack in list_packs():
        data = pack.read_bytes()
        offsets = [match.start() for match in re.finditer(rb"\xa7GN1\x44\0\0\0", data)]
        for offset, end in zip(offsets, offsets[1:] + [len(data)]):
            block, length = data[offset + 48 : offset + 80], int.from_bytes(data[offset + 80 : offset + 84], "little")
            if locations.get(block) != (pack.name, offset):
                kinds = [
                    "duplicate" if block in locations else "ERASED",
                    "torn" * (end - offset < length + 84),
                    "damaged" * (b"damage" in data[offset:end]),
                ]
                violations.append(f"unindexed record: {' '.join(kinds)} {length}")
    violations.append(f"space: pack bytes {measure_pack_bytes()}, block_bytes {relay_bytes}, live {live_bytes}, limit {limit_bytes:.0f}")
print(
    f"seed {seed}: {len(versions)} versions, {len(purged)} purges, {sum(line.startswith('audited') for line in trace)} audits, violations: {violations}"
)
if violations:
    print("\n".join(trace), relay.read_log()[-5000:], sep="\n")
sys.exit(bool(violations))
