"""Users take turns to edit received media, mostly in place, beside kills, evictions, purges, retention, restored homes and a wiped or stopped relay.

Usage: GANNET=FILE media_load.py SEED [ROUND_COUNT]. With GANNET_0_4_0 set, the third device of each odd seed runs that release.
Media is stored once only if TMPDIR is on Btrfs or XFS.

After each turn, every directory and a clone from the relay must equal the model, `verify` must pass, `status` must be `safe`,
and no home may have a sample of a purged file. At the end, each tag must export its files, or fail if it may have lost one.
It exits with 1 at the first difference.
"""

import pathlib
import random
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from file_driver import BINARY, Device, Relay, create_root, kill_process, os, shutil, spawn_process, subprocess, threading, time

SEED, ROUND_COUNT = int(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 15
SAMPLE_INTERVAL, SAMPLE_BYTES, MAX_FILE_COUNT = 100_000, 32, 7
rng = random.Random(SEED)


class ProgramDevice(Device):
    def __init__(self, name, program=BINARY):
        self.program = program
        super().__init__(root, name)

    def run_command(self, *arguments, **options):
        # The driver passes its own program as the first argument.
        return super().run_command(*arguments, prefix=["sh", "-c", 'shift; exec "$0" "$@"', self.program], **options)

    def spawn_command(self, *arguments, **options):
        return spawn_process([self.program, *arguments], stderr=subprocess.DEVNULL, **options, **self.get_options())


def check_condition(condition, message):
    if not condition:
        print(f"seed {SEED}: WRONG: {message}", *steps[-25:], sep="\n  ")
        sys.exit(1)


def list_samples(content):
    return {content[offset : offset + SAMPLE_BYTES] for offset in range(5000, len(content) - SAMPLE_BYTES, SAMPLE_INTERVAL)}


def record_version(path, content):
    model[path] = content
    versions.setdefault(path, []).append(content)


def has_shared_content(path):
    samples = {sample for content in versions[path] for sample in list_samples(content)}
    return any(samples & list_samples(content) for other, contents in versions.items() if other != path for content in contents)


def create_path():
    return f"{rng.choice(['a', 'b'])}/{rng.getrandbits(32):08x}.{rng.choice(['jpg', 'wav', 'mp4'])}"


def generate_content():
    """Returns new content, which may equal a current file or share its start."""
    content = rng.randbytes(rng.randrange(1_100_000, 1_900_000))
    other = rng.choice(list(model.values())) if model else content
    return rng.choice([content, content, other, other[:900_000] + content[:600_000]])


def edit_file(device):
    kinds = ["patch", "patch", "append", "truncate", "overwrite", "replace", "rename", "swap", "delete", "link", "touch", "copy"]
    kind = "add" if len(model) < 3 or (len(model) < MAX_FILE_COUNT and rng.random() < 0.25) else rng.choice(kinds)
    path, other_path = rng.sample(sorted(model), 2) if kind != "add" else (create_path(), None)
    target = device.directory / path
    if kind != "add" and not (target.exists() and (device.directory / other_path).exists()):
        return
    # Content of an earlier version, also under another name, would count as a stale save.
    if kind in ("overwrite", "swap") and (has_shared_content(path) or has_shared_content(other_path)):
        return
    steps.append(f"{device.name}: {kind} {path} {other_path}")
    if kind == "add":
        device.write_file(path, generate_content())
    elif kind in ("patch", "append", "truncate"):
        with open(target, "r+b") as file:
            if kind == "truncate":
                file.truncate(len(model[path]) * rng.randrange(60, 100) // 100)
            else:
                file.seek(rng.randrange(len(model[path])) if kind == "patch" else len(model[path]))
                file.write(rng.randbytes(rng.choice([30, 300_000])))
    elif kind == "overwrite":
        target.write_bytes(model[other_path] + rng.randbytes(30))
    elif kind == "replace":
        (device.root / "saved").write_bytes(rng.randbytes(1_200_000))
        (device.root / "saved").rename(target)
    elif kind in ("rename", "copy"):
        path, source = create_path(), path
        (device.directory / path).parent.mkdir(exist_ok=True)
        (shutil.copy2 if kind == "copy" else os.rename)(target, device.directory / path)
        if kind == "rename":
            del model[source]
    elif kind == "swap":
        target.rename(device.root / "saved")
        (device.directory / other_path).rename(target)
        (device.root / "saved").rename(device.directory / other_path)
        record_version(other_path, model[path])
    elif kind == "touch":
        os.utime(target)
    else:
        if kind == "link":
            # The file is moved out of the directory, and edited there.
            os.link(target, outside := device.root / f"outside-{len(steps)}")
        target.unlink()
        if kind == "link":
            outside.write_bytes(rng.randbytes(1_300_000))
        del model[path]
        return
    record_version(path, device.read_file(path))


def run_random_command(device):
    path = rng.choice(sorted(model))
    arguments = rng.choice(
        [["verify"], ["compact"], ["compact", "--off"], ["evict", path], ["commit"], ["sync"], ["status"], ["cat", path]]
    )
    is_killed = rng.random() < 0.3
    steps.append(f"{device.name}: {arguments}, killed: {is_killed}")
    process = device.spawn_command(*arguments, stdout=subprocess.DEVNULL)
    if is_killed:
        time.sleep(rng.uniform(0, 0.08))
        kill_process(process)
    check_condition(process.wait(120) == 0 or is_killed or arguments != ["verify"], f"{device.name}: verify failed")


def sync_directly(device, peer):
    steps.append(f"{device.name}: sync with {peer.name}")
    server = peer.spawn_command("serve", "--listen", "127.0.0.1:0", stdout=subprocess.PIPE, text=True)
    url = server.stdout.readline().strip()
    threading.Thread(target=server.stdout.read, daemon=True).start()
    device.run_command("sync", url, "--timeout", "20", expected=(0, 3))
    kill_process(server)


def converge_devices():
    for device in devices:
        device.run_command("pin", "*", expected=(0, 3))
    for device in devices * 2:
        device.run_command("sync", "--timeout", "60", expected=(0, 3))


def approve_releases():
    converge_devices()
    for device in devices:
        device.run_command("release", "approve", "--all")
    converge_devices()


def purge_file():
    path = rng.choice(sorted(model))
    steps.append(f"purge {path}")
    devices[0].run_command("purge", path)
    del model[path]
    samples = {sample for content in versions.pop(path) for sample in list_samples(content)}
    kept = [content for contents in versions.values() for content in contents]
    samples = {sample for sample in samples if not any(sample in content for content in kept)}
    approve_releases()
    for device in devices:
        for file in filter(pathlib.Path.is_file, device.home.rglob("*")):
            content = file.read_bytes()
            check_condition(not any(sample in content for sample in samples), f"{file} has purged content of {path}")


def restore_home(device):
    """Restores the previous backup of the home of `device`, or makes the first one."""
    backup = root / f"{device.name}-backup"
    if backup.exists():
        steps.append(f"{device.name}: restore the home")
        shutil.rmtree(device.home)
        shutil.move(backup, device.home)
        approve_releases()
    else:
        subprocess.run(["cp", "-a", device.home, backup], check=True)


def apply_retention():
    steps.append("retention")
    devices[0].run_command("retention", "set", "--versions", "0")
    approve_releases()


def check_tags():
    """Returns the number of exports that succeeded."""
    export_count = 0
    for name, files in tags.items():
        for device in (devices[1], observer):
            output_directory = root / f"export-{name}-{device.name}"
            result = device.run_command("export", output_directory, "--at", name, expected=None)
            # A relay that is wiped gets back only the earlier versions that some device has kept.
            may_fail = "fault: wipe" in steps or not files.keys() <= versions.keys()
            check_condition(result.returncode == 0 or may_fail, f"{device.name}: {name}: {result.text}")
            if result.returncode == 0:
                exported = {str(path.relative_to(output_directory)): path.read_bytes() for path in output_directory.glob("*/*")}
                check_condition(exported == files, f"{device.name} exports other files for {name}")
                export_count += 1
                shutil.rmtree(output_directory)
    return export_count


def check_devices():
    shutil.rmtree(observer.root)
    shutil.copytree(root / "observer-backup", observer.root)
    observer.run_command("clone", url, observer.directory, "--timeout", "60", expected=(0, 3))
    for device in [*devices, observer]:
        files = device.read_files()
        wrong_paths = [path for path in files.keys() | model.keys() if files.get(path) != model.get(path)]
        check_condition(not wrong_paths, f"{device.name} differs at {wrong_paths}: {device.get_status()}")
    for device in devices:
        verdict, problems = device.get_status()
        check_condition(verdict == "safe" or problems == ["incomplete_purge"], f"{device.name}: {verdict} {problems}")
    result = rng.choice(devices).run_command("verify", expected=None)
    check_condition(result.returncode == 0, f"verify: {result.text}")


root, steps, model, versions, tags = create_root(), [], {}, {}, {}
relay = Relay(root)
third_program = os.environ.get("GANNET_0_4_0", BINARY) if SEED % 2 else BINARY
devices, observer = [ProgramDevice("alice"), ProgramDevice("bob"), ProgramDevice("carol", third_program)], ProgramDevice("observer")
shutil.copytree(observer.root, root / "observer-backup")
url = devices[0].get_json("init", devices[0].directory, "--relay", relay.url)["url"]
for member in [*devices[1:], observer]:
    devices[0].run_command("member", "add", member.key)
devices[0].run_command("sync")
for member in devices[1:]:
    member.run_command("clone", url, member.directory)
plain_file_count = 0
for _ in range(ROUND_COUNT):
    user, *others = rng.sample(devices, 3)
    plain_file_count += len(list(user.home.glob("blocks/media/*/*")))
    for _ in range(rng.randrange(1, 6)):
        (run_random_command if model and rng.random() < 0.35 else edit_file)(user)
    fault = rng.choice(["none", "none", "wipe" if SEED % 3 else "none", "stop", "kill"])
    steps.append(f"fault: {fault}")
    if fault == "kill":
        user.run_command("sync", expected=(0, 3))
        for other in others:
            download = other.spawn_command("sync", stdout=subprocess.DEVNULL)
            time.sleep(rng.uniform(0.02, 0.15))
            kill_process(download)
    elif fault != "none":
        kill_process(relay.process)
        if fault == "wipe":
            shutil.rmtree(relay.data)
        else:
            sync_directly(others[0], user)
            sync_directly(user, others[1])
        relay.start_process()
    user.run_command("sync", expected=(0, 3))
    converge_devices()
    if rng.random() < 0.25:
        name = f"tag-{len(tags)}"
        rng.choice(devices[:2]).run_command("tag", name)
        tags[name] = dict(model)
        converge_devices()
    if rng.random() < 0.15:
        apply_retention()
    if rng.random() < 0.3:
        restore_home(rng.choice(devices[1:]))
    check_devices()
    if len(model) > 2 and rng.random() < 0.2:
        purge_file()
        check_devices()
print(
    f"seed {SEED}: passed {len(steps)} steps; the users had {plain_file_count} plain files; {check_tags()} of {2 * len(tags)} exports succeeded"
)
