"""Usage: organization_load.py SEED [FEATURE,...]. TRACE=1 prints each command.

Two admins change an organization concurrently. It checks that the admins agree, that syncs end the grants of a removed person,
that `reconcile` makes the repositories match the directory, that no device is closed and no file is excluded without a cause,
and that `restore` with an import gives everybody access again. `sequential` syncs around each command.
"""

import json
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from membership import *

seed = int(sys.argv[1])
features = set((sys.argv[2] if sys.argv[2:] else "remove,none,groups,invitations,partial_sync,member_remove,home_restore").split(","))
rng, root, events, violations = random.Random(seed), set_up(), [], []
relay, repositories = Relay(root), ["birds", "seals"]
alice, people = create_organization(root, relay), {name: Device(root, name) for name in ("p0", "p1", "p2")}
alice.import_rows([",,,crew,birds;seals,reader"])
ann = add_organization_admin(root, relay, alice, "ann")
admins, unjoined_names = [alice, ann], {"p1", "p2"} if "invitations" in features else set()
links = alice.import_rows([f"{name},,{'' if name in unjoined_names else person.key},,birds,writer" for name, person in people.items()])
sync_devices(alice, ann)
identifiers = {item["name"]: item["repository_id"] for item in alice.get_json("repositories")["repositories"]}
lowered_names, blocked_names, written_files, snapshots = set(), set(), [], set()
used_links, used_repositories, removed_names, ended_roles = {}, set(), set(), set()


def sync_person(name):
    person = people[name]
    if name in unjoined_names:
        if person.try_run("join", links[name], "--bare").returncode != 1:
            unjoined_names.discard(name)
            used_links[name] = links[name]
    for repository in repositories:
        if person.try_run("--repository", repository, "sync").returncode == 1 and name not in unjoined_names:
            person.try_run("clone", relay.url.replace("?", f"/{identifiers[repository]}?"), "--bare")


def list_roles(admin):
    return {(name, repository): admin.get_role(person, repository) for name, person in people.items() for repository in repositories}


def list_people(admin):
    return {person["name"]: person for person in admin.get_json("organization", "list")["people"]}


def check_rule(rule, condition, detail):
    violations.extend([] if condition else [f"{rule}: {detail}"])


for name in ("p0", "p1"):
    sync_person(name)
sync_devices(alice, ann)
for step in range(int(os.environ.get("STEPS", 14))):
    weights = {"remove": 1.5, "none": 1.5, "groups": 1, "partial_sync": 1.5, "member_remove": 0.5, "home_restore": 1}
    weights = {
        "sync": 3,
        "role": 4,
        "write": 2,
        "reconcile": 0.5,
        "restore": 1.5 * ("remove" in features),
        **{key: value for key, value in weights.items() if key in features},
    }
    action, admin, name = rng.choices(list(weights), list(weights.values()))[0], rng.choice(admins), rng.choice(list(people))
    repository, role = rng.choice(repositories), rng.choice(["reader", "writer", "writer"])
    events.append(f"{admin.root.name} {action} {name} {repository} {role}")
    if "sequential" in features:
        sync_devices(alice, ann, alice)
    if action == "sync":
        admin.sync_all()
    elif action == "partial_sync":
        admin.try_run("--repository", rng.choice([repository, "organization:galloway"]), "sync")
    elif action in ("role", "none", "groups"):
        row = {"role": f",{repository},{role}", "none": f",{repository},none", "groups": f"crew,,{rng.choice(['', 'none'])}"}[action]
        # The end of a role excludes a use of the invitation only if its author lacks that use.
        if action == "none":
            invitations = admin.get_json("--repository", repository, "invite", "list")["invitations"]
            ended_roles |= set() if people[name].key[:64] in json.dumps(invitations) else {(name, repository)}
        links.update(admin.import_rows([f"{name},,,{row}"], expected=None))
        lowered_names |= {name} if action == "none" or role == "reader" or action == "groups" else set()
    elif action in ("remove", "restore"):
        admin.try_run("organization", action, name)
        lowered_names |= {name} if action == "remove" else set()
        removed_names |= {name} if action == "remove" else set()
    elif action == "member_remove":
        if admin.try_run("member", "remove", people[name].key, "--all").returncode == 0:
            blocked_names.add(name)
        lowered_names.add(name)
    elif action == "reconcile":
        admin.try_run("organization", "reconcile")
    elif action == "home_restore":
        paths = [admin.home, admin.root / "snapshot"]
        restore_directory(*(paths[::-1] if admin in snapshots else paths))
        snapshots ^= {admin}
    else:
        sync_person(name)
        line = json.dumps({"path": f"{name}-{step}", "text": "x"}).encode()
        if people[name].try_run("--repository", repository, "apply", stdin=line).returncode == 0:
            written_files.append((name, repository, f"{name}-{step}"))
        sync_person(name)
sync_devices(*admins * 3)
roles, directory = list_roles(alice), list_people(alice)
check_rule("admins agree", roles == list_roles(ann) and directory == list_people(ann), roles)
for (name, repository), role in roles.items():
    check_rule("removed after syncs", not (directory[name]["is_removed"] and role), (name, repository, role))
for _ in range(2):
    alice.try_run("organization", "reconcile")
    sync_devices(*admins * 2)
result = ann.get_json("organization", "reconcile", "--dry-run", expected=None)
check_rule("reconcile is idempotent", not result.get("access_changes") and "error" not in result, result)
roles, directory = list_roles(alice), list_people(alice)
# The admins rightly know of no join if a removal excluded its only use. The person then has a new link to use.
for name, link in used_links.items():
    joined_repositories = {(name, item["name"]) for item in people[name].get_json("repositories")["repositories"]}
    is_excluded = name in removed_names or (joined_repositories and joined_repositories <= ended_roles)
    if is_excluded and links[name] != link and not any(roles[name, repository] for repository in repositories):
        unjoined_names.add(name)
for name, person in directory.items():
    listed_roles = {item["name"]: item["role"] for item in person["repositories"]}
    if name not in unjoined_names:
        check_rule("closed without a cause", not person["closed_devices"] or name in blocked_names or person["is_removed"], person["name"])
        for repository in repositories * (not person["closed_devices"]):
            check_rule(
                "directory and repository match",
                roles[name, repository] == listed_roles.get(repository),
                (name, repository, roles[name, repository], listed_roles),
            )
for name, repository, path in written_files:
    check_rule("file stays", name in lowered_names or alice.try_run("--repository", repository, "cat", path).returncode == 0, path)
for name in people:
    alice.try_run(
        "organization",
        "restore",
        name,
        *[argument for device in directory[name]["devices"] * (name in blocked_names) for argument in ("--device", device)],
    )
    links.update(alice.import_rows([f"{name},,,,birds;seals,writer"], expected=None))
warnings = "".join(admin.sync_all().stderr.decode() for admin in admins * 2).splitlines()
# No sync grants the further repositories of an invitation whose use it admits: docs/specification/membership.md#imports.
late_names = [
    name for name in people if any(people[name].key[:12] in line and "used its invitation concurrently" in line for line in warnings)
]
if late_names:
    # A device that has a repository has used its invitation there, so a sync must admit it. Only a removal excuses that.
    for name in set(late_names) - lowered_names:
        used_repositories |= {(name, item["name"]) for item in people[name].get_json("repositories")["repositories"]}
    roles = list_roles(alice)
    alice.try_run("organization", "reconcile")
    for (name, repository), role in list_roles(alice).items():
        is_further = name in late_names and roles[name, repository] is None and (name, repository) not in used_repositories
        check_rule("reconcile adds only further repositories", role == roles[name, repository] or is_further, (name, repository, role))
    sync_devices(*admins * 2)
for name in people:
    sync_person(name)
sync_devices(*admins * 2)
for key, role in list_roles(ann).items():
    check_rule("final grant", role == "writer", (key, role, "unjoined" * (key[0] in unjoined_names)))
print(sys.argv[1:], "FAIL" if violations else "PASS", *([violations, events] if violations else []))
sys.exit(bool(violations))
