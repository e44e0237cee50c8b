"""Random user operations and commands on three devices, with a checker.

Usage: random_file_operations.py SEED [--concurrent] [--faults] [--space] [--full] [--daemon] [--exfat] [--undo] [--upgrade] [--steps N]
Exit status: 0 if every check holds, else 1.

Without --concurrent the users take turns, and each directory must equal the model after each turn.
With it, each content that no user has replaced must be on every device at the end.
--faults runs commands under strace with a kill or an I/O error. --space adds evict, pin and compact.
--full with --faults fills the disk instead. --daemon lets daemons sync, and kills them. --exfat puts one directory on exFAT.
--undo with --concurrent also checks that deleting, evicting or losing state, and undoing that, keeps every content.
--upgrade starts each device on $GANNET_0_3_0, and upgrades it after a random command.
"""

import argparse
import collections
import itertools
import pathlib
import random
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from mount_driver import *

parser = argparse.ArgumentParser()
parser.add_argument("seed", type=int)
parser.add_argument("--steps", type=int, default=40)
for flag in ("--concurrent", "--faults", "--space", "--full", "--daemon", "--exfat", "--undo", "--upgrade"):
    parser.add_argument(flag, action="store_true")
options = parser.parse_args()
rng, trace = random.Random(options.seed), []
root = create_root(has_mounts=True)
for name in ("alice", "bob", "carol") if options.full else ():
    mount_tmpfs(root / name, 96)
if options.exfat:
    (root / "bob").mkdir()
    mount_exfat(root / "bob/work")
relay, old_names, run_command = Relay(root), {"alice", "bob", "carol"} if options.upgrade else set(), Device.run_command


def run_on_release(device, *arguments, **keywords):
    file_driver.BINARY = os.environ["GANNET_0_3_0"] if device.name in old_names else BINARY
    return run_command(device, *arguments, **keywords)


Device.run_command = run_on_release
devices = create_team(root, relay, ["alice", "bob", "carol"])
DIRECTORIES, NAMES = ["", "", "d/", "e/", "d/s/"], ["a.bin", "b.bin", "c.bin", "x", "p.db", "q.db"]
EXTENSIONS = ["tab", "dat", "map"]
SYSCALLS = {
    "renameat2": 4,
    "renameat": 3,
    "fsync": 10,
    "fdatasync": 8,
    "unlinkat": 5,
    "pwrite64": 60,
    "linkat": 2,
    "openat": 70,
    "newfstatat": 30,
    "statx": 20,
    "getdents64": 10,
    "pread64": 60,
    "mkdirat": 2,
    "ftruncate": 3,
    "fstat": 60,
}
token_count, written_tokens, replaced_tokens, snapshots, fault_count = 0, set(), set(), [], 0


def fail_check(message):
    print("\n".join(trace[-45:]), f"\nFAIL {sys.argv[1:]}: {message}")
    sys.exit(1)


def create_token():
    global token_count
    token_count += 1
    return f"T{token_count:05}"


def encode_content(token):
    generator = random.Random(token)
    return token.encode().ljust(12) + b"\0" + generator.randbytes(generator.choice([50, 50, 6000, 300_000]))


def read_token(path):
    content = path.read_bytes()
    if content.startswith(b"SQLite format"):
        for suffix in ("", "-journal", "-wal"):
            copy = root / f"copy.db{suffix}"
            copy.unlink(missing_ok=True)
            if os.path.exists(f"{path}{suffix}"):
                shutil.copyfile(f"{path}{suffix}", copy)
        rows = run_sql(root / "copy.db", "SELECT token FROM t")
        if run_sql(root / "copy.db", "PRAGMA integrity_check") != [("ok",)]:
            fail_check(f"{path} is corrupt")
        return rows[0][0]
    token = content[:12].decode(errors="replace").strip()
    if content != encode_content(token):
        fail_check(f"{path} has content that nobody wrote")
    return token


def read_tree(device):
    paths = [path for path in device.list_files() if not path.endswith(("-journal", "-wal", "-shm"))]
    return {path: read_token(device.directory / path) for path in paths}


def run_gannet(device, *arguments, allows_fault=True):
    global fault_count
    prefix, label = (), ""
    if options.full and options.faults and allows_fault:
        free_bytes = rng.choice([0, 4096 * rng.randint(0, 30), 4096 * rng.randint(0, 300), rng.randint(4_900_000, 5_900_000)])
        label, stat = f"free={free_bytes}", os.statvfs(device.root)
        with open(device.root / "ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, stat.f_bavail * stat.f_frsize - free_bytes)
    elif options.faults and allows_fault and rng.random() < 0.6:
        name = rng.choice(list(SYSCALLS))
        action = rng.choice(["signal=KILL"] * 2 + ([] if device.name in old_names else ["error=EIO", "error=ENOSPC"]))
        label = f"{name}:{action}:when={rng.randint(1, SYSCALLS[name])}{rng.choice(['', '', '+'])}"
        prefix = ("strace", "-f", "-o", "/dev/null", "-e", f"trace={name}", "-e", f"inject={label}")
    result = device.run_command(*arguments, expected=None, prefix=prefix)
    (device.root / "ballast").unlink(missing_ok=True)
    result.has_fault = bool(label)
    fault_count += bool(label and result.returncode)
    trace.append(f"{device.name}$ {' '.join(map(str, arguments))[:60]} {label} -> {result.returncode} {result.text[:330]!r}")
    if device.name in old_names and rng.random() < (0.4 if result.returncode < 0 else 0.03):
        old_names.remove(device.name)
        trace.append(f"{device.name} is upgraded")
    if "panicked" in result.text and not label:
        fail_check("panic")
    return result


def complete_command(device, *arguments):
    """Runs a command until it succeeds without a fault."""
    if options.faults:
        run_gannet(device, *arguments)
    for _ in range(4):
        result = run_gannet(device, *arguments, allows_fault=False)
        if result.returncode == 0 and "being written" not in result.text:
            return result
        if result.returncode == 3 and arguments[0] != "sync":
            run_gannet(device, "sync", allows_fault=False)
        if "being written" in result.text:
            time.sleep(2.1)
    if arguments[0] == "sync" and not (options.faults and options.concurrent and result.returncode == 3):
        fail_check("sync keeps failing")
    return result


def list_parts(path):
    stem, _, extension = path.rpartition(".")
    return [f"{stem}.{part}" for part in EXTENSIONS] if extension in EXTENSIONS else [path]


def write_unit(device, path):
    token, target = create_token(), device.directory / path
    target.parent.mkdir(parents=True, exist_ok=True)
    if path.endswith(".db") and (not target.exists() or target.read_bytes().startswith(b"SQLite")):
        run_sql(
            target,
            f"PRAGMA journal_mode={rng.choice(['wal', 'delete'])}",
            "CREATE TABLE IF NOT EXISTS t(token, data)",
            "BEGIN",
            "DELETE FROM t",
            f"INSERT INTO t VALUES('{token}', randomblob({rng.choice([10, 90_000])}))",
            "COMMIT",
        )
        return
    for part in list_parts(path):
        content = encode_content(token + (part[-4:] if len(list_parts(path)) > 1 else ""))
        save_by_rename(device.directory / part, content) if rng.random() < 0.5 else device.write_file(part, content)


def edit_directory(device):
    if any(path.endswith(("-journal", "-wal")) for path in device.list_files()):
        for path in device.list_files():
            if path.endswith(".db"):
                run_sql(device.directory / path, "SELECT * FROM t")
    before = read_tree(device)
    kind = rng.choice(["new"] * 3 + ["edit"] * 4 + ["delete"] * 2 + ["rename"] * 2 + ["move_directory", "delete_directory", "swap", "copy"])
    path = rng.choice(sorted(before)) if before else None
    new_path = rng.choice(DIRECTORIES) + rng.choice(NAMES + ["r.tab", "t.tab"])
    if kind in ("rename", "swap", "copy") and path:
        new_path = rng.choice(DIRECTORIES) + rng.choice("rt" if len(list_parts(path)) > 1 else "abcpq") + os.path.splitext(path)[1]
    old_directory, new_directory = rng.sample(["d", "e", "f"], 2)
    trace.append(f"{device.name}: {kind} {path} {new_path} {old_directory} {new_directory}")
    base = device.directory
    if kind == "new" or not path:
        if all(part in before for part in list_parts(new_path)) or new_path not in list_paths(device):
            write_unit(device, new_path)
    elif kind == "edit":
        write_unit(device, path)
    elif kind == "delete":
        for part in list_parts(path):
            (base / part).unlink(missing_ok=True)
    elif kind == "delete_directory":
        shutil.rmtree(base / old_directory, ignore_errors=True)
    elif kind == "move_directory":
        if (base / old_directory).exists() and not (base / new_directory).exists():
            if not any(other.startswith(new_directory + "/") for other in list_paths(device)):
                (base / old_directory).rename(base / new_directory)
    elif (
        new_path != path and all(part in before for part in list_parts(path)) and (new_path in before or new_path not in list_paths(device))
    ):
        for source, target in zip(list_parts(path), list_parts(new_path)):
            (base / target).parent.mkdir(parents=True, exist_ok=True)
            if kind == "copy":
                shutil.copyfile(base / source, base / target)
            elif kind == "swap" and target in before:
                (base / target).rename(base / "swap.tmp")
                (base / source).rename(base / target)
                (base / "swap.tmp").rename(base / source)
            else:
                (base / source).rename(base / target)
    after = read_tree(device)
    trace.append(f"    {after}")
    record_change(before, after)
    return before, after


def record_change(before, after):
    written_tokens.update(after.values())
    replaced_tokens.update(collections.Counter(before.values()) - collections.Counter(after.values()))


def list_paths(device):
    return [file["path"] for file in device.get_json("ls")["files"]] if options.space else []


def check_sets(device, tree):
    for path in tree:
        tokens = {tree.get(part, "absent")[:6] for part in list_parts(path)}
        if len(tokens) > 1:
            fail_check(f"{device.name} has a mixed set at {path}: {tree}")


def manage_space(device):
    pattern = rng.choice(["d/", "e/", "*.bin", "*.db", "*"])
    run_gannet(
        device,
        *rng.choice(
            [
                ("evict", pattern),
                ("evict", pattern, "--trust-relay"),
                ("pin", pattern),
                ("pin", "*"),
                ("compact",),
                ("compact", "--trust-relay"),
                ("compact", "--off"),
                ("unpin", pattern),
            ]
        ),
    )


def get_head(device):
    return device.get_json("log", "-n", "1")["operations"][0]["id"]


def is_within(path, prefix):
    return prefix == "." or path in list_parts(prefix) or path.startswith(prefix + "/")


def check_model(device, model):
    tree = read_tree(device)
    is_equal = tree == model or options.space and all(model.get(path) == token for path, token in tree.items())
    if not is_equal or options.space and set(list_paths(device)) != set(model):
        fail_check(
            f"{device.name}: got {sorted(set(tree.items()) - set(model.items()))}, expected {sorted(set(model.items()) - set(tree.items()))}"
        )
    check_sets(device, tree)


def run_turns():
    model = {}
    for _ in range(options.steps):
        device = rng.choice(devices)
        complete_command(device, "sync")
        check_model(device, model)
        if options.space and rng.random() < 0.5:
            manage_space(device)
            complete_command(device, "sync")
            check_model(device, model)
        for _ in range(rng.randint(1, 3)):
            before, after = edit_directory(device)
            model = {**{path: token for path, token in model.items() if path not in before}, **after}
            if rng.random() < 0.3:
                complete_command(device, "commit", "--allow-mass-deletion")
        if snapshots and rng.random() < 0.3:
            operation_id, snapshot = rng.choice(snapshots)
            prefix = rng.choice([".", "d", "e", *snapshot])
            restored = {path: token for path, token in snapshot.items() if is_within(path, prefix)}
            if restored:
                result = complete_command(device, "restore", prefix, "--at", operation_id)
                if result.returncode:
                    fail_check("restore keeps failing")
                model.update(restored)
        complete_command(device, "commit", "--allow-mass-deletion")
        for conflict in device.list_conflicts():
            # Renaming an earlier version over an update is a stale save, which has a notice.
            if "stale_save" in str(device.get_json("status", expected=None)["notices"]):
                run_gannet(device, "resolve", conflict["path"], allows_fault=False)
        complete_command(device, "sync")
        check_model(device, model)
        snapshots.append((get_head(device), dict(model)))
    return model


def check_undo(device):
    complete_command(device, "commit", "--allow-mass-deletion")
    complete_command(device, "sync")
    before, head_id, base = read_tree(device), get_head(device), device.directory
    kind = rng.choice(["restore", "since", "uncommitted", "evict", "state", "overwrite"])
    directory = rng.choice(["d", "e", "f"])
    trace.append(f"{device.name}: undo {kind} {directory} {before}")
    if not any(path.startswith(directory + "/") for path in before):
        return
    expected = before
    if kind == "evict":
        run_gannet(device, "evict", directory + "/", "--trust-relay")
        run_gannet(device, "sync")
        run_gannet(device, "pin", "*", allows_fault=False)
    elif kind == "state":
        for path in base.glob(".gannet/state.sqlite*"):
            path.unlink()
    elif kind == "overwrite":
        run_gannet(device, "commit")
        device.write_file(f"marker{token_count}", encode_content(create_token()))
        run_gannet(device, "commit")
        head_id = get_head(device)
        write_unit(device, rng.choice([path for path in before if path.startswith(directory + "/")]))
        complete_command(device, "restore", directory, "--at", head_id)
    else:
        shutil.rmtree(base / directory)
        if kind != "uncommitted":
            deletion_id = device.get_json("commit", "--allow-mass-deletion")["operation_ids"][0]
        extra = ("--deleted-since", deletion_id) if kind == "since" else ()
        complete_command(device, "restore", directory, *extra)
    complete_command(device, "sync")
    after = read_tree(device)
    missing = {path: token for path, token in expected.items() if token not in after.values()}
    operations = itertools.takewhile(lambda operation: operation["id"] != head_id, device.get_json("log")["operations"])
    # An eviction is reported in an operation of its own, which changes no file.
    allowed_events = [("relay", "Reported files that it evicted")] if kind == "evict" else []
    has_new_operation = any((operation["kind"], operation["message"]) not in allowed_events for operation in operations)
    if missing or kind in ("state", "evict") and has_new_operation or kind == "state" and after != before:
        fail_check(f"undo {kind}: missing {missing}, differences {sorted(set(before.items()) ^ set(after.items()))}")
    check_sets(device, after)


def run_concurrently():
    for _ in range(options.steps * 4):
        device, choice = rng.choice(devices), rng.random()
        if options.undo and rng.random() < 0.12:
            check_undo(device)
        elif choice < 0.45:
            edit_directory(device)
        elif choice < 0.8:
            result = run_gannet(device, rng.choice(["sync", "sync", "commit", "status"]))
            trace.append(f"    {read_tree(device)}")
            if not result.has_fault:
                snapshots.append(get_head(device))
                if not options.faults:
                    check_sets(device, read_tree(device))
        elif choice < 0.85 and options.space:
            manage_space(device)
        elif choice < 0.92 and snapshots:
            path = rng.choice([".", "d", "e", "r.tab", "t.dat", "a.bin"])
            run_gannet(device, "restore", path, *rng.choice([(), ("--deleted-since", rng.choice(snapshots))]))
            trace.append(f"    {read_tree(device)}")
        elif conflicts := device.list_conflicts():
            conflict = rng.choice(conflicts)
            complete_command(device, "sync")
            before = read_tree(device)
            if not options.space:
                stem = conflict["path"].split(".")[0]
                replaced_tokens.update(token for path, token in before.items() if path.startswith(stem) and ".conflict-" in path)
                run_gannet(device, "resolve", conflict["path"])
                trace.append(f"    {read_tree(device)}")


def run_daemons():
    def has_converged():
        if held_id := device.get_json("status", expected=None)["held_deletion_id"]:
            run_gannet(device, "commit", "--confirm-deletion", held_id)
        try:
            return all(sorted(model) == [path for path in other.list_files()] for other in devices) and all(
                read_tree(other) == model and other.get_status()[0] == "safe" for other in devices
            )
        except (OSError, sqlite3.Error):
            return False

    for device in devices:
        device.start_daemon()
    for _ in range(options.steps):
        device = rng.choice(devices)
        for _ in range(rng.randint(1, 5)):
            _, model = edit_directory(device)
            time.sleep(rng.choice([0, 0, 0.05, 0.4, 1.0]))
        if rng.random() < 0.3:
            killed = rng.choice(devices)
            time.sleep(rng.random() * 1.5)
            kill_process(killed.daemon)
            killed.start_daemon()
            trace.append(f"killed the daemon of {killed.name}")
        if not wait_until(lambda: has_converged() or device.list_conflicts(), 60):
            fail_check(
                f"no convergence: {[(set(read_tree(other).items()) ^ set(model.items()), other.run_command('status').text) for other in devices]}"
            )
        if conflicts := device.list_conflicts():
            if "stale_save" not in str(device.get_json("status")["notices"]):
                fail_check(f"conflicts {conflicts}")
            for conflict in conflicts:
                run_gannet(device, "resolve", conflict["path"])
            if not wait_until(has_converged, 60):
                fail_check("no convergence after resolve")
    return model


model = run_daemons() if options.daemon else run_concurrently() if options.concurrent else run_turns()
options.faults = False
old_names.clear()
for device in devices:
    if options.space:
        run_gannet(device, "pin", "*", allows_fault=False)
    complete_command(device, "commit", "--allow-mass-deletion")
for device in devices:
    run_gannet(device, "sync")
for device in devices * 3:
    complete_command(device, "sync")
trees = [read_tree(device) for device in devices]
for device, tree in zip(devices, trees):
    trace.append(f"{device.name} {tree}")
for device, tree in zip(devices, trees):
    if lost := options.concurrent and written_tokens - replaced_tokens - set(tree.values()):
        trace[:] = [line for line in trace if "$" in line or not line.startswith("   ") or min(lost) in line]
        (root.parent / f"trace-{options.seed}.txt").write_text("\n".join(trace))
        fail_check(f"{device.name} lacks {lost}")
    if set(tree.values()) != set(trees[0].values()) or model is not None and tree != model:
        fail_check(f"{device.name} differs: {set(tree.items()) ^ set((model or trees[0]).items())}")
    check_sets(device, tree)
    verdict, kinds = device.get_status()
    if set(kinds) - {"conflict"} or run_gannet(device, "verify").returncode:
        fail_check(f"{device.name}: {verdict} {kinds} {device.run_command('status', expected=None).text}")
print(f"PASS {sys.argv[1:]}: {len(trace)} events, {fault_count} failed commands under a fault")
