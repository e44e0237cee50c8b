"""Removes a tablet while other members concurrently change roles and add devices, and checks who reads a later file.

Usage: removal_load.py FIRST_SEED LAST_SEED, with regressions/harness on PYTHONPATH. Neither the tablet nor a device that it added
without the remover's knowledge may read that file, and every other member must. It prints the steps of each wrong history.
"""

import collections
import random
import shutil
import sys

import driver

root, counts = driver.set_up(), collections.Counter()


def run_history(seed, base):
    rng, steps, relay = random.Random(seed), [], driver.Relay(base)
    names = ["alice", "bob", "carol", "dave", "tablet", "first", "second", "third"]
    alice, bob, carol, dave, tablet, *newcomers = [driver.Device(base, name) for name in names]
    name_by_key = {device.key: device.root.name for device in [alice, bob, carol, dave, tablet, *newcomers]}

    def run_step(device, *arguments):
        status = device.run(*arguments, expected=None).returncode
        steps.append(f"{device.root.name} {' '.join(name_by_key.get(word, str(word)[:12]) for word in arguments)} -> {status}")
        return status == 0

    def add_member(issuer, device, role):
        return run_step(issuer, "member", "add", device.key, "--role", role) and run_step(issuer, "sync")

    url = alice.get_json("init", alice.directory, "--relay", relay.url)["url"]
    for issuer, device, role in [(alice, bob, "admin"), (alice, carol, "writer"), (rng.choice([alice, bob]), dave, "admin")]:
        add_member(issuer, device, role), device.run("clone", url, device.directory)
    bob.run("sync")
    issuer = rng.choice([alice, bob, bob, carol])
    issuer.run("sync")
    add_member(issuer, tablet, rng.choice(["writer", "admin"]) if issuer is bob else "writer"), tablet.run("clone", url, tablet.directory)
    remover = rng.choice([alice, bob, bob])
    others = [admin for admin in (alice, bob, dave) if admin is not remover]

    def change_role(admin, device):
        run_step(admin, "member", "role", device.key, rng.choice(["reader", "writer", "writer", "admin"][: 3 if admin is alice else 4]))

    for device in (alice, bob, dave, carol):
        device.run("sync")
    for _ in range(rng.choice([0, 0, 1, 2])):
        admin = rng.choice([alice, bob, dave])
        change_role(admin, tablet), run_step(admin, "sync")
        for device in rng.sample([alice, bob, dave, tablet], 3):
            run_step(device, "sync")
    for _ in range(rng.choice([0, 1, 1, 2])):
        change_role(remover, tablet)
    if not run_step(remover, "member", "remove", tablet.key):
        return "not permitted"
    suspects = [tablet]
    for _ in range(rng.randrange(2, 7)):
        admin, draw = rng.choice(others), rng.random()
        if draw < 0.35 and newcomers:
            device = newcomers.pop(0)
            if add_member(rng.choice(suspects), device, rng.choice(["reader", "writer", "writer"])):
                run_step(device, "clone", url, device.directory)
            suspects.append(device)
        elif draw < 0.55:
            change_role(admin, tablet)
        elif draw < 0.75 and remover is bob:
            run_step(alice, "member", "role", bob.key, rng.choice(["reader", "writer"]))
        elif draw < 0.85:
            run_step(admin, "member", "add", tablet.key)
        for device in rng.sample([*others, *suspects], 2):
            if device.directory.exists() and rng.random() < 0.6:
                run_step(device, "sync")
    members = [alice, bob, carol, dave]
    for _ in range(3):
        for device in rng.sample(members, 4):
            run_step(device, "sync")
    carol.write("later.txt", b"after the removal")
    for device in [carol, *members, *suspects]:
        device.run(*["sync"] if device.directory.exists() else ["clone", url, device.directory], expected=None)
    relay.stop()
    readers = [device.root.name for device in members + suspects if (device.directory / "later.txt").exists()]
    if readers == names[:4]:
        return "correct"
    print(f"WRONG seed {seed}: {readers} read the later file", *(f"    {step}" for step in steps), sep="\n", flush=True)
    return "wrong"


for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
    (root / str(seed)).mkdir()
    counts[run_history(seed, root / str(seed))] += 1
    for process in driver.processes:
        driver.kill(process)
    shutil.rmtree(root / str(seed))
print("RESULT", dict(counts))
sys.exit(1 if counts["wrong"] else 0)
