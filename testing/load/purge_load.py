"""Usage: purge_load.py SEED [FEATURE,...] [--self-test]. TRACE=1 prints each command.

Random edits, purges and retention under faults. It records each request and answer, and checks:
  PU-5 PU-7  every device and a new member get the same, complete files, and no token is lost that no user dropped
  PU-4       the newest earlier version of a path survives `retention set --versions 1`
  PU-1 PU-8  no replica serves a version of an approved purge, unless `release list` names what keeps content
  PU-1       repeating the purges that `status` names ends `incomplete_purge`, and a purge of everything frees the packs
A lost token of Carol can be an excluded edit that an admin then purged, which is no violation.
RECORD names a file for the record. --self-test corrupts the record once per rule, and expects a violation each time.
"""

import copy
import hashlib
import json
import pathlib
import re
import shutil
import subprocess
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from membership import *

FEATURES = "purge,retention,local_approval,rename,tables,restore,roles,removal,compact,relay_loss,home_restore,kill"
seed = int(sys.argv[1])
features = set((sys.argv[2] if sys.argv[2:] and sys.argv[2][0] != "-" else FEATURES).split(","))
rng, root, record = random.Random(seed), set_up(), []
volumes = [root / "relay" / name for name in ("v0", "v1")]
relay = Relay(root, "relay", *[argument for volume in volumes for argument in ("--volume", volume)])
url, recovery_home, alice, ann, bob, carol, auditor = create_repository(
    root, relay, {"ann": "admin", "bob": "writer", "carol": "writer", "auditor": "reader"}
)
shutil.copytree(auditor.home, root / "auditor.home")
devices, snapshots = [alice, ann, bob, carol], set()


def record_event(kind, **fields):
    record.append({"kind": kind, "index": len(record), **fields})
    if os.environ.get("TRACE") and kind != "request":
        print("EVENT", str(record[-1])[:300])
    return record[-1]


def send_request(device, *arguments):
    result = device.try_run(*arguments, "--json")
    output = json.loads(result.stdout or "{}")
    record_event("request", node=device.root.name, arguments=list(map(str, arguments)), code=result.returncode, error=output.get("error"))
    if os.environ.get("TRACE") and arguments[0] not in ("ls", "log", "status"):
        print(
            f"[{device.root.name}]", *arguments, "->", result.returncode, output.get("error") or (output if arguments[0] == "purge" else "")
        )
    return result.returncode, output


def sync_device(device):
    return send_request(device, "sync", "--allow-mass-deletion", "--timeout", 30)[0]


def list_tokens(content):
    return [token.decode() for token in re.findall(rb"<T(\d+)>", content or b"")]


def compute_digest(content):
    return hashlib.sha256(content).hexdigest()[:12]


def write_file(device, path, content):
    before, name = device.read(path), device.root.name
    device.write(path, content)
    old_tokens, new_tokens = set(list_tokens(before)), set(list_tokens(content))
    record_event("edit", node=name, path=path, added=sorted(new_tokens - old_tokens), dropped=sorted(old_tokens - new_tokens))
    commit_file(device, path, content)


def commit_file(device, path, content):
    code, output = send_request(device, "commit", "--allow-mass-deletion")
    operation = (output.get("operation_ids") or [None])[-1]
    if code == 0 and operation and device.try_run("cat", path, "--at", operation).stdout == content:
        record_event("version", node=device.root.name, path=path, operation=operation, digest=compute_digest(content))


def record_drop(device, path):
    stem = path.split(".")[0] + "."
    tokens = [token for other in device.get_tree() if other.startswith(stem) for token in list_tokens(device.read(other))]
    record_event("edit", node=device.root.name, path=path, added=[], dropped=tokens)


def generate_rows(count):
    return b"".join(
        b"%s,%s,%d\n" % (rng.randbytes(6).hex().encode(), rng.randbytes(60).hex().encode(), rng.randrange(999)) for _ in range(count)
    )


def edit_directory(device):
    paths = sorted(path for path in device.get_tree() if ".conflict-" not in path)
    token = b"<T%d>" % len(record)
    action = rng.choices(
        ["create", "append", "rewrite", "rename", "delete"], [0.3 if len(paths) > 2 else 4, 8, 0.7, "rename" in features, 0.3]
    )[0]
    if action == "create" or not paths:
        extension = rng.choice([".bin", ".csv" if "tables" in features else ".bin"])
        return write_file(device, f"data/f{len(record)}{extension}", b"id,site,count\n" + generate_rows(600) + token + b",a,1\n")
    path = rng.choice(paths)
    content = device.read(path)
    if action == "rename":
        new_path = f"data/f{len(record)}{path[-4:]}"
        (device.directory / path).rename(device.directory / new_path)
        record_event("rename", node=device.root.name, path=path, new_path=new_path)
        if rng.random() < 0.5:
            return commit_file(device, new_path, content)
        path = new_path
    if action == "delete":
        record_drop(device, path)
        (device.directory / path).unlink()
        return send_request(device, "commit", "--allow-mass-deletion")
    if action == "rewrite" and path.endswith(".bin"):
        content = generate_rows(600)
    write_file(device, path, content + generate_rows(rng.choice([1, 90])) + token + b",%s,1\n" % rng.randbytes(8).hex().encode())


def is_up_to_date(device):
    kinds = {problem["kind"] for problem in send_request(device, "status")[1].get("problems", [])}
    return not kinds & {"waiting_for_content", "outdated", "not_updated", "uncommitted", "waiting_for_key"}


def purge_path(device, path, keeps_current, is_approved):
    known = [operation["id"] for operation in send_request(device, "log")[1]["operations"]]
    current = [compute_digest(device.read(other)) for other in device.get_tree()]
    if not keeps_current:
        record_drop(device, path)
    code, output = send_request(
        device, "purge", path, *["--keep-current"] * keeps_current, *["--recovery-home", recovery_home] * is_approved
    )
    record_event(
        "purge", node=device.root.name, path=path, keeps_current=keeps_current, code=code, known=known, current=current, output=output
    )


def restore_snapshot(directory, name):
    """Takes a snapshot of `directory`, or restores the earlier one. Returns whether it restored."""
    source, destination = (root / f"{name}.snapshot", directory) if name in snapshots else (directory, root / f"{name}.snapshot")
    restore_directory(source, destination)
    snapshots.symmetric_difference_update({name})
    return name not in snapshots


def run_action(device):
    weights = {
        "purge": 1.6,
        "retention": 0.5,
        "restore": 0.5,
        "roles": 0.5,
        "removal": 0.3,
        "compact": 0.3,
        "relay_loss": 0.6,
        "home_restore": 0.5,
        "kill": 1,
    }
    weights = {"edit": 8, "sync": 9, **{name: weight for name, weight in weights.items() if name in features}}
    action, admin = rng.choices(list(weights), list(weights.values()))[0], rng.choice([alice, ann])
    versions = [event for event in record if event["kind"] == "version"]
    if action == "edit":
        edit_directory(device)
    elif action == "sync":
        sync_device(device)
    elif action == "kill":
        process = device.spawn("sync", "--allow-mass-deletion")
        time.sleep(rng.random() * 0.12)
        driver.kill(process)
        record_event("fault", fault="kill", node=device.root.name)
    elif action == "purge" and versions and is_up_to_date(admin):
        purge_path(admin, rng.choice(versions[-10:])["path"], rng.random() < 0.6, "local_approval" not in features or rng.random() < 0.6)
    elif action == "retention":
        send_request(admin, "retention", "set", "--versions", 1)
        send_request(admin, "release", "approve", "--all", "--recovery-home", recovery_home)
    elif action == "restore" and versions and is_up_to_date(device):
        version = rng.choice(versions[-10:])
        record_drop(device, version["path"])
        if send_request(device, "restore", version["path"], "--at", version["operation"])[0] == 0:
            record_event("restore", path=version["path"], digest=version["digest"])
    elif action in ("roles", "removal"):
        record_event("cutoff", node="carol")
        send_request(admin, "member", *(("role", carol.key, "reader") if action == "roles" else ("remove", carol.key)))
        for other in rng.sample(devices, 2):
            sync_device(other)
        send_request(admin, "member", "add", carol.key, "--role", "writer")
    elif action == "compact":
        send_request(device, "compact", *["--off"] * (rng.random() < 0.4))
        record_event("fault", fault="compact", node=device.root.name)
    elif action == "relay_loss":
        relay.stop()
        if rng.random() < 0.3:
            shutil.rmtree(volume := rng.choice(volumes))
            volume.mkdir()
            (volume / "gannet-volume").touch()
            record_event("fault", fault="volume")
        elif restore_snapshot(relay.data, "relay"):
            record_event("fault", fault="relay_restore")
        relay.start()
    elif action == "home_restore" and restore_snapshot(device.home, device.root.name):
        record_event("fault", fault="home_restore", node=device.root.name)


def describe_device(device):
    status, listing = send_request(device, "status")[1], send_request(device, "release", "list")[1]
    return {
        "node": device.root.name,
        "files": sorted(
            [re.sub(r"\.conflict-[^./]*", "", path), digest[:12]] for path, digest in device.get_tree().items() if path[-4:] != ".csv"
        ),
        "tokens": [token for path in device.get_tree() for token in list_tokens(device.read(path))],
        "history": status.get("history_digest"),
        "problems": [[problem["kind"], [file["path"] for file in problem["files"]]] for problem in status.get("problems", [])],
        "listing": listing,
    }


def settle_cluster(phase):
    for _ in range(2):
        for device in devices * 2:
            sync_device(device)
        send_request(alice, "release", "approve", "--all", "--recovery-home", recovery_home)
    for device in devices * 2:
        sync_device(device)
    history = send_request(alice, "status")[1]["history_digest"]
    codes = [sync_device(device) for device in devices]
    restore_directory(root / "auditor.home", auditor.home)
    restore_directory(root / "auditor.directory", auditor.directory)
    codes.append(sync_device(auditor))
    paths = {change["path"] for operation in alice.get_json("log")["operations"] for change in operation["changes"]}
    record_event(
        "state",
        phase=phase,
        paths=sorted(paths),
        history=history,
        codes=codes,
        devices=[describe_device(device) for device in devices + [auditor]],
    )


def measure_packs(directory):
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*.pack"))


def check_record(events):
    violations = []

    def select_events(kind):
        return [event for event in events if event["kind"] == kind]

    def check_rule(rule, condition, detail):
        violations.extend([] if condition else [(rule, str(detail)[:400])])

    faults = {event["fault"] for event in select_events("fault")}
    for request in select_events("request"):
        is_expected = (
            request["code"] in (0, 3)
            or request["code"] == 1
            and (
                request["arguments"][0] not in ("sync", "commit", "status", "log") or request["node"] == "carol" and select_events("cutoff")
            )
        )
        check_rule("ST-5 errors", is_expected, request)
    dropped = {token for edit in select_events("edit") for token in edit["dropped"]}
    for state in select_events("state"):
        first = state["devices"][0]
        check_rule("BR-5 syncs complete", not any(state["codes"]), (state["phase"], state["codes"]))
        check_rule("WD-14 no committed copy", not any(".conflict-" in path for path in state["paths"]), state["paths"])
        for device in state["devices"]:
            label = (state["phase"], device["node"])
            check_rule("BR-5 idle histories", device["history"] == state["history"], label)
            check_rule(
                "PU-5 same files",
                device["files"] == first["files"] and set(device["tokens"]) == set(first["tokens"]),
                (label, device["files"], first["files"]),
            )
            allowed = {"conflict", "excluded_by_removal", "excluded_revocation", *["incomplete_purge"] * (state["phase"] == "load")}
            check_rule("ST-1 problems", all(kind in allowed for kind, _ in device["problems"]), (label, device["problems"]))
        if state["phase"] != "erased":
            lost = [
                (token, edit["node"], edit["path"])
                for edit in select_events("edit")
                for token in edit["added"]
                if token not in dropped and token not in first["tokens"]
            ]
            check_rule("PU-5 no lost edit", not lost, (state["phase"], lost))
    state = select_events("state")[0]
    is_reported = any(device["listing"]["purge_blockers"] or device["listing"]["sharing_paths"] for device in state["devices"])
    restored_digests = {event["digest"] for event in select_events("restore")}
    for read in select_events("read"):
        version = events[read["version"]]
        is_unique = sum(other["digest"] == version["digest"] for other in select_events("version")) == 1
        for purge in select_events("purge"):
            if (
                purge["code"] == 0
                and purge["index"] < read["index"]
                and purge["path"] == version["path"]
                and version["operation"] in purge["known"]
                and not (purge["keeps_current"] and version["digest"] in purge["current"])
                and is_unique
                and version["path"] not in state["devices"][0]["listing"]["edited_paths"]
                and version["digest"] not in restored_digests
                and "home_restore" not in faults
            ):
                check_rule("PU-1 erased", not read["readers"] or is_reported, (version, purge["index"], read["readers"]))
        if "purge" not in features and not faults & {"compact", "home_restore"} and not select_events("cutoff") and read["rank"] < 2:
            check_rule("PU-4 kept", "auditor" in read["readers"], version)
    for usage in select_events("usage"):
        check_rule("PU-1 space", max(usage["pack_bytes"].values()) < 30_000, usage)
    return violations


shutil.copytree(auditor.directory, root / "auditor.directory")
for _ in range(2):
    edit_directory(alice)
for device in devices:
    sync_device(device)
for _ in range(int(os.environ.get("STEPS", 70))):
    run_action(rng.choice(devices))
for device in devices * 2:
    sync_device(device)
send_request(alice, "member", "add", carol.key, "--role", "writer")
settle_cluster("load")
versions = [event for event in record if event["kind"] == "version"]
for version in versions:
    auditor.try_run("cat", version["path"], "--at", version["operation"])
sync_device(auditor)
for version in versions:
    outputs = {
        device.root.name: device.try_run("cat", version["path"], "--at", version["operation"]).stdout for device in (alice, bob, auditor)
    }
    operations = [operation["id"] for operation in alice.get_json("log", version["path"])["operations"]] + [version["operation"]]
    readers = [name for name, content in outputs.items() if compute_digest(content) == version["digest"]]
    record_event(
        "read",
        version=version["index"],
        readers=readers,
        rank=operations.index(version["operation"]) + 2 * (version["operation"] not in operations[:-1]),
    )
blocker_paths = {
    path for device in devices for kind, paths in describe_device(device)["problems"] if kind == "incomplete_purge" for path in paths
}
for _ in range(3 * bool(blocker_paths)):
    for path in sorted(blocker_paths):
        purge_path(alice, path, False, True)
    for device in devices * 2:
        sync_device(device)
    blocker_paths = {
        path for device in devices for kind, paths in describe_device(device)["problems"] if kind == "incomplete_purge" for path in paths
    }
settle_cluster("repeated")
send_request(alice, "purge", "data", "--recovery-home", recovery_home)
settle_cluster("erased")
deadline = time.monotonic() + 15
while measure_packs(relay.data) >= 30_000 and time.monotonic() < deadline:
    time.sleep(0.5)
record_event(
    "usage", pack_bytes={"relay": measure_packs(relay.data), **{device.root.name: measure_packs(device.home) for device in devices}}
)
if os.environ.get("RECORD"):
    open(os.environ["RECORD"], "w").write("".join(json.dumps(event) + "\n" for event in record))
if os.environ.get("KEEP"):
    subprocess.run(["cp", "-a", root, os.environ["KEEP"]])
violations = check_record(record)
if "--self-test" in sys.argv:
    mutations = {
        "ST-5 errors": ("request", lambda event: event.update(code=101)),
        "BR-5 syncs complete": ("state", lambda event: event.update(codes=[3])),
        "BR-5 idle histories": ("state", lambda event: event.update(history="0")),
        "PU-5 same files": ("state", lambda event: event["devices"][1].update(files=[["a", "0"]])),
        "ST-1 problems": ("state", lambda event: event["devices"][1].update(problems=[["lost", []]])),
        "PU-5 no lost edit": ("state", lambda event: event["devices"][0].update(tokens=[])),
        "WD-14 no committed copy": ("state", lambda event: event.update(paths=["a.conflict-0.bin"])),
        "PU-1 erased": ("read", lambda event: event.update(readers=["bob"])),
        "PU-4 kept": ("read", lambda event: event.update(readers=[])),
        "PU-1 space": ("usage", lambda event: event.update(pack_bytes={"relay": 10**6})),
    }
    for rule, (kind, mutate) in mutations.items():
        events = copy.deepcopy(record)
        for state in (event for event in events if event["kind"] == "state" and rule == "PU-1 erased"):
            [device["listing"].update(edited_paths=[], purge_blockers=[], sharing_paths=[]) for device in state["devices"]]
        [mutate(event) for event in events if event["kind"] == kind]
        print(rule, "fails on a corrupted record:", any(name == rule for name, _ in check_record(events)))
print(sys.argv[1:], "FAIL" if violations else "PASS", f"requests={sum(event['kind'] == 'request' for event in record)}")
for rule, detail in dict(reversed(violations)).items():
    print("   ", rule, detail)
sys.exit(bool(violations))
