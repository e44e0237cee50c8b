"""Usage: GANNET=BINARY python3 relay_move_load.py SEED [--rounds N] [--compact] [--daemons] [--releases]

Three devices edit, rename, copy and delete files in turn, and exchange them through a relay or incremental bundles.
Between edits the relay is moved, wiped, killed, repaired or given a temporary quota. `--releases` adds retention and
purges. After each round every device must have the expected tree, and a fresh clone must get it from the relay alone.
Exits 1 with the action log at the first violation.
"""

import argparse
import pathlib
import random
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from relay_driver import *

parser = argparse.ArgumentParser()
parser.add_argument("seed", type=int)
parser.add_argument("--rounds", type=int, default=12)
parser.add_argument("--keep-directory", type=pathlib.Path)
for flag in ["compact", "daemons", "releases"]:
    parser.add_argument(f"--{flag}", action="store_true")
options = parser.parse_args()
rng, root, actions, files = random.Random(options.seed), set_up(), [], {}
RELAY_ARGUMENTS = ["--release-grace", "1s"]
relay, recovery = Relay(root, "relay-0", *RELAY_ARGUMENTS), Device(root, "recovery")
url, devices = create_team(root, relay.url, ["a", "b", "c"], "--recovery-key", recovery.key)
admin, repository_id = devices[0], get_repository_id(url)
auditor = add_member(root, admin, "auditor")
restore_directory(auditor.root, root / "auditor-empty")


def check(condition, message):
    if not condition:
        print(f"VIOLATION {sys.argv[1:]}: {message}\n  " + "\n  ".join(actions[-25:]))
        print(relay.read_log()[-600:])
        if options.keep_directory:
            restore_directory(root, options.keep_directory)
        sys.exit(1)


def list_differences(device):
    expected = {path: hashlib.sha256(content).hexdigest() for path, content in files.items()}
    return sorted({path for path, _ in set(device.get_tree().items()) ^ set(expected.items())})


def edit_files(device):
    for _ in range(rng.randint(1, 4)):
        kind = rng.choice(["create", "append", "append", "patch", "rename", "copy", "delete"]) if files else "create"
        path, new_path = rng.choice(sorted(files) or [None]), f"{rng.randrange(10**6)}.dat"
        if kind == "create":
            path, files[new_path] = new_path, rng.randbytes(rng.choice([100, 20_000, 300_000, 1_500_000]))
        elif kind == "append":
            files[path] += rng.randbytes(rng.choice([50, 5000, 100_000]))
        elif kind == "patch":
            offset = rng.randrange(len(files[path]))
            files[path] = files[path][:offset] + rng.randbytes(3000) + files[path][offset + 100 :]
        if kind in ("rename", "copy"):
            files[new_path] = files[path] + rng.randbytes(rng.choice([0, 0 if options.compact else 500]))
            device.write_file(new_path, files[new_path])
        if kind in ("rename", "delete"):
            del files[path]
            (device.directory / path).unlink()
        else:
            device.read_file(path)
            device.write_file(path, files[path])
        result = device.run("commit", expected=None)
        actions.append(f"{device.root.name} {kind} {path} {new_path}")
        check(result.returncode == 0, f"commit {describe_result(result)}")


def converge_devices():
    for _ in range(3):
        results = [device.run("sync", "--timeout", 45, expected=None) for device in devices]
    for device, result in zip(devices, results):
        name = device.root.name
        check(result.returncode == 0, f"third sync of {name} {describe_result(result)}")
        check(not list_differences(device), f"{name} differs in {list_differences(device)}")
        check(not set(device.get_verdict()[1]) - {"incomplete_purge"}, f"{name} has the verdict {device.get_verdict()}")


def audit_relay():
    restore_directory(root / "auditor-empty", auditor.root)
    result = auditor.run("clone", build_repository_url(relay.url, repository_id), auditor.directory, "--timeout", 45, expected=None)
    check(not list_differences(auditor), f"a clone lacks {list_differences(auditor)}: {describe_result(result)}")


def move_relay(round_index):
    global relay
    old_relay = relay
    relay = Relay(root, f"relay-{round_index + 1}", *RELAY_ARGUMENTS, "--mirror", old_relay.url)
    if rng.random() < 0.5:
        time.sleep(rng.random() * 0.05)
        relay.stop(signal.SIGKILL)
        relay.start()
    admin.run("remote", "announce", relay.url, "--all")
    admin.run("sync", expected=None)
    time.sleep(3)
    for device in devices:
        device.run("sync", "--timeout", 45, expected=None)
    old_relay.stop()
    relay.stop()
    relay.arguments = list(RELAY_ARGUMENTS)
    relay.start()
    for device in devices:
        device.run("remote", "remove", f"127.0.0.1:{old_relay.port}", "--all")
    audit_relay()


def exchange_bundles():
    sender, recipient = rng.sample(devices, 2)
    recipient.run("bundle", "create", root / "bundle-0", "--part-size", "2MB")
    for index in range(1, rng.randint(2, 4)):
        edit_files(sender)
        if options.releases and sender is admin:
            release_versions()
        sender.run("bundle", "create", root / f"bundle-{index}", "--since", root / f"bundle-{index - 1}", "--part-size", "2MB")
        result = recipient.run("bundle", "apply", root / f"bundle-{index}", expected=None)
        actions.append(f"bundle {sender.root.name} to {recipient.root.name}")
        check(not list_differences(recipient), f"{list_differences(recipient)} differ: {describe_result(result)}")


def release_versions():
    if rng.random() < 0.5 or not files:
        arguments = ["retention", "set", "--days", 0, "--versions", rng.randrange(2)]
    else:
        arguments = ["purge", rng.choice(sorted(files)), "--recovery-home", recovery.home]
        if rng.random() < 0.5:
            arguments.append("--keep-current")
        else:
            del files[arguments[1]]
    result = admin.run(*arguments, expected=None)
    actions.append(f"{arguments[:2]} {arguments[-1]}: exit {result.returncode}")
    if arguments[0] == "purge" and result.returncode and arguments[1] not in files:
        files[arguments[1]] = admin.read_file(arguments[1])


converge_devices()
daemons = [device.spawn("daemon") for device in devices if options.daemons]
for round_index in range(options.rounds):
    edit_files(rng.choice(devices))
    converge_devices()
    if options.releases and rng.random() < 0.6:
        release_versions()
        converge_devices()
        if rng.random() < 0.5:
            device = rng.choice(devices)
            actions.append(f"approve {device.root.name}")
            device.run("release", "approve", "--all", expected=None)
            converge_devices()
    fault = rng.choice(["move", "wipe", "repair", "quota", "bundle", "bundle", "device_repair"])
    actions.append(f"round {round_index}: {fault}")
    if fault == "move":
        move_relay(round_index)
    elif fault == "bundle":
        exchange_bundles()
    elif fault == "device_repair":
        if not daemons:
            result = rng.choice(devices).run("verify", "--repair", expected=None)
            check(result.returncode == 0, f"verify --repair {describe_result(result)}")
    else:
        quota_bytes = relay.get_metric("block_bytes") + rng.choice([1, 50_000, 400_000])
        relay.stop(signal.SIGKILL)
        if fault == "wipe":
            shutil.rmtree(relay.data)
        relay.start(*{"repair": ["--repair"], "quota": ["--repository-quota", quota_bytes], "wipe": []}[fault])
        if fault == "quota":
            audit_relay()
            device = rng.choice(devices)
            edit_files(device)
            device.run("sync", "--timeout", 10, expected=None)
            relay.stop()
            relay.start("--repository-quota", quota_bytes)
            relay.stop()
            relay.start()
    converge_devices()
    if options.releases:
        time.sleep(2)
    audit_relay()
    if options.compact and rng.random() < 0.5:
        device = rng.choice(devices)
        actions.append(f"compact {device.root.name}")
        device.run("compact", expected=None)
print(f"passed {sys.argv[1:]}: {len(actions)} actions")
