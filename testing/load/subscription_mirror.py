"""Load: three devices of the bindings write, delete, resolve and sync at random, and one is removed at the end.

Checker: after each step, the files that a subscription's events imply equal `list_files`. It needs GANNET_WHEEL.
Usage: subscription_mirror.py SEED
"""

import datetime
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from network_driver import *

generator = random.Random(int(sys.argv[1]))
root = set_up()
gannet = import_bindings()
relay = Relay(root)
url, (admin,) = create_team(root, relay.url, ["admin"])
devices = [Device(root, name) for name in "abc"]
for device in devices:
    admin.run("member", "add", device.key)
admin.run("sync")
for device in devices:
    device.run("clone", "--bare", url)
repositories = [gannet.Device(str(device.home)).find_repository("work") for device in devices]
subscriptions, mirrors = [repository.subscribe() for repository in repositories], [{} for _ in devices]
PATHS = ["a", "a/b", "a/b/c", "d", "e", "s.mif", "s.mid"]
for step in range(400):
    index = generator.randrange(2 if step > 350 else 3)
    repository, mirror = repositories[index], mirrors[index]
    action = generator.choice(["write"] * 4 + ["delete", "sync", "sync", "sync_operations", "resolve", "write_many"])
    if step == 350:
        admin.run("member", "remove", devices[2].key, "--cutoff", "none")
        admin.run("sync", expected=None)
    try:
        if action == "sync":
            repository.sync()
        elif action == "sync_operations":
            devices[index].run("sync", "--all", "--no-content", expected=None)
        elif action == "resolve":
            for conflict in repository.list_conflicts()[:1]:
                repository.resolve_conflict(conflict.path, generator.choice([conflict.path, *conflict.copy_paths]))
        else:
            paths = [generator.choice(PATHS + list(mirror)[:10] * (action == "delete"))]
            paths += [f"many/{number}" for number in range(150 * (action == "write_many" and step % 4 == 0))]
            size = generator.choice([0, 5, 9000]) if len(paths) == 1 else 5
            content = gannet.FileContent.DELETED() if action == "delete" else gannet.FileContent.BYTES(generator.randbytes(size))
            repository.apply([gannet.FileWrite(path=path, content=content) for path in paths], "")
    except gannet.GannetError as error:
        if "--verbose" in sys.argv:
            print(step, action, repr(error)[:200])
    for event in subscriptions[index].wait_for_changes(datetime.timedelta(0)):
        mirror.pop(event.path, None)
        if event.file:
            mirror[event.path] = event.file.version, event.file.is_complete
    files = {file.path: (file.version, file.is_complete) for file in repository.list_files()}
    if files != mirror:
        print(
            "seed",
            sys.argv[1],
            "step",
            step,
            action,
            "only in events:",
            mirror.items() - files.items(),
            "only in list_files:",
            files.items() - mirror.items(),
        )
        sys.exit(1)
print("seed", sys.argv[1], "held")
