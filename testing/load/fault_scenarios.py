"""Scenarios of differential_fault_sweep.py. Each prepares `context` and returns the victim's command."""

import contextlib
import hashlib
import json
import os
import random
import re
import shutil
import sqlite3

from power_disk import driver

SCENARIOS = {}


def register_scenario(function):
    SCENARIOS[function.__name__.removeprefix("prepare_")] = function
    return function


def create_text(seed, line_count=300):
    rng = random.Random(seed)
    return "".join(f"{seed}{index},{rng.randbytes(12).hex()},{rng.randrange(999)}\n" for index in range(line_count)).encode()


def append_bytes(file, content):
    with open(file, "ab") as stream:
        stream.write(content)


def execute_sql(file, script):
    with contextlib.closing(sqlite3.connect(file)) as connection:
        connection.executescript(script)


def list_files(device):
    return [
        file
        for file in sorted(device.directory.rglob("*"))
        if file.is_file() and ".gannet" not in file.parts and not re.search(r"conflict-|\.gannet|-wal$|-shm$|-journal$", file.name)
    ]


def edit_files(device, tag):
    for file in list_files(device):
        if file.suffix == ".sqlite":
            execute_sql(file, f"INSERT INTO nests VALUES ({1000 + sum(tag.encode())}, '{tag}')")
        else:
            append_bytes(file, f"{tag},x,1\n".encode())


def edit_as_colleague(context):
    context.run_command(context.alice, "sync")
    edit_files(context.alice, "colleague")
    context.run_command(context.alice, "sync")


def rename_files(context):
    for file in list_files(context.victim):
        file.rename(file.with_name("moved_" + file.name))


FOLLOW_UPS = {
    "none": lambda context: None,
    "edit": lambda context: edit_files(context.victim, "after"),
    "colleague": edit_as_colleague,
    "rename": rename_files,
    "delete": lambda context: [file.unlink() for file in list_files(context.victim)],
}


def create_team(context, author=None, clones=True):
    victim, alice = context.victim, context.alice
    context.recovery = driver.Device(context.other, "recovery")
    creator, other = (victim, alice) if clones else (alice, victim)
    context.url = creator.get_json(
        "init", creator.directory, "--relay", context.relay.url, "--member-name", creator.root.name, "--recovery-key", context.recovery.key
    )["url"]
    creator.run("member", "add", other.key, "--name", other.root.name, "--role", "admin")
    creator.run("sync")
    if clones:
        alice.run("clone", context.url, alice.directory)
    author = author or creator
    author.write("small.txt", create_text("s", 10))
    author.write("plots/a.csv", b"id,site,count\n" + create_text("a"))
    author.write("plots/deep/b.bin", random.Random(1).randbytes(400_000))
    author.write("other/c.txt", create_text("c"))
    (author.directory / "empty").mkdir()
    execute_sql(
        author.directory / "d.sqlite",
        "PRAGMA journal_mode=WAL; CREATE TABLE nests (id INTEGER PRIMARY KEY, note); INSERT INTO nests VALUES (1, 'a'), (2, 'b')",
    )
    for device in (author, victim, alice) if clones else (author,):
        device.run("sync")
    context.first = author.get_json("log")["operations"][0]["id"]
    return victim, alice


def restructure_directory(device):
    directory = device.directory
    (directory / "plots").rename(directory / "sites")
    shutil.rmtree(directory / "other")
    device.write("other", b"now a file\n")
    (directory / "small.txt").unlink()
    device.write("small.txt/inner.txt", create_text("i"))
    (directory / "empty").rmdir()
    (directory / "new/empty").mkdir(parents=True)
    (directory / "d.sqlite").rename(directory / "e.sqlite")


def add_refill_facts(context):
    """Adds what a new clone gets after the victim alone has refilled an empty relay."""

    def collect_facts():
        context.relay.stop()
        shutil.rmtree(context.relay.data)
        context.relay.start()
        for _ in range(2):
            yield f"refill {context.run_command(context.victim, 'sync').returncode}"
        directory = context.other / "audit"
        context.run_command(context.recovery, "clone", context.url, directory)
        yield from (
            f"audit {file.name} {file.stat().st_size}"
            for file in directory.rglob("*")
            if file.is_file() and ".gannet" not in file.parts and "conflict" not in file.name
        )
        for path in ("plots/a.csv", "plots/deep/b.bin", "other/c.txt"):
            arguments = ["--repository", "audit", "cat", path, "--at", context.first]
            if context.recovery.run(*arguments, expected=None).returncode:
                context.recovery.run("sync", "--all", expected=None)
            yield f"earlier {path} {len(context.recovery.run(*arguments, expected=None).stdout)}"

    context.collect_facts = collect_facts


def add_erasure_facts(context):
    def collect_facts():
        for device in (context.victim, context.alice):
            for path in ("plots/a.csv", "plots/deep/b.bin"):
                yield f"earlier {device.root.name} {path} {len(device.run('cat', path, '--at', context.first, expected=None).stdout)}"
        yield f"pack space {sum(file.stat().st_blocks for file in context.victim.home.rglob('*.pack')) * 512 // 300_000}"

    context.collect_facts = collect_facts


@register_scenario
def prepare_commit(context):
    victim, _ = create_team(context)
    edit_files(victim, "first")
    context.follow_ups += ["rename", "delete"]
    return ["sync"]


@register_scenario
def prepare_commit_renames(context):
    restructure_directory(create_team(context)[0])
    return ["sync"]


@register_scenario
def prepare_receive(context):
    create_team(context)
    edit_files(context.alice, "first"), context.alice.run("sync")
    context.follow_ups += ["rename", "delete"]
    return ["sync"]


@register_scenario
def prepare_receive_renames(context):
    victim, alice = create_team(context)
    (victim.directory / "plots/a.csv").chmod(0o600), (victim.directory / "plots/deep").chmod(0o700)
    restructure_directory(alice), alice.run("sync")
    return ["sync"]


@register_scenario
def prepare_ignored_rename(context):
    victim, alice = create_team(context)
    alice.write("plots/.gannetignore", b"*.private\n"), alice.run("sync"), victim.run("sync")
    victim.write("plots/x.private", b"private\n")
    (alice.directory / "plots").rename(alice.directory / "sites"), alice.run("sync")
    return ["sync"]


@register_scenario
def prepare_ignored_commit(context):
    victim, _alice = create_team(context)
    victim.write(".gannetignore", b"*.private\n*.bin\n"), victim.write("plots/.gannetignore", b"*.secret\n"), victim.run("sync")
    victim.write("plots/x.private", b"private\n"), victim.write("plots/x.secret", b"secret\n")
    (victim.directory / "plots/deep/b.bin").unlink()
    (victim.directory / "plots").rename(victim.directory / "sites")
    return ["sync"]


@register_scenario
def prepare_conflict(context):
    victim, alice = create_team(context)
    edit_files(alice, "first"), alice.run("sync"), edit_files(victim, "second")
    return ["sync"]


def create_conflict(context):
    prepare_conflict(context)
    context.victim.run("sync"), context.alice.run("sync")
    return context.victim


@register_scenario
def prepare_resolve_keep(context):
    (copy,) = create_conflict(context).directory.glob("plots/deep/*.conflict-*")
    return ["resolve", "plots/deep/b.bin", "--keep", "plots/deep/" + copy.name]


@register_scenario
def prepare_resolve_edited_copy(context):
    victim, alice = create_team(context)
    for device, line in ((alice, b"c5,"), (victim, b"c50,"), (alice, None)):
        file = device.directory / "other/c.txt"
        line and file.write_bytes(file.read_bytes().replace(b"\n" + line, b"\nedited " + line))
        device.run("sync")
    (copy,) = victim.directory.glob("other/*.conflict-*")
    copy.write_bytes(copy.read_bytes().replace(b"\nc90,", b"\nedited c90,"))
    context.follow_ups = ["none"]
    return ["resolve", "other/c.txt", "--merge"]


@register_scenario
def prepare_resolve_by_rename(context):
    for copy in list(create_conflict(context).directory.rglob("*.conflict-*")):
        copy.unlink() if copy.suffix == ".txt" else copy.rename(re.sub(r"\.conflict-[^./]*", "", str(copy)))
    return ["sync"]


@register_scenario
def prepare_receive_resolution(context):
    create_conflict(context)
    for path in ("plots/deep/b.bin", "other/c.txt", "d.sqlite"):
        context.alice.run("resolve", path)
    context.alice.run("sync")
    return ["sync"]


def create_stale_save(context, is_read, is_renamed=False):
    victim, alice = create_team(context)
    paths = ["plots/a.csv", "other/c.txt"]
    buffers = [(victim.directory / path).read_bytes() for path in paths]
    edit_files(alice, "first"), alice.run("sync")

    def save_buffers(_):
        for path, buffer in zip(paths, buffers):
            is_read and (victim.directory / path).read_bytes()
            victim.write(path + ".tmp", buffer + b"stale,y,2\n")
            (victim.directory / (path + ".tmp")).rename(victim.directory / path)

    context.stale = save_buffers
    return victim


@register_scenario
def prepare_stale_commit(context):
    create_stale_save(context, True).run("sync")
    context.stale(context)
    return ["sync"]


@register_scenario
def prepare_stale_after_receive(context):
    create_stale_save(context, False)
    context.follow_ups = ["stale"]
    return ["sync"]


@register_scenario
def prepare_stale_binary(context):
    victim, alice = create_team(context)
    path = "plots/deep/b.bin"
    (victim.directory / path).read_bytes()
    alice.write(path, random.Random(2).randbytes(50_000)), alice.run("sync")

    def save_buffer(_):
        victim.write("b.tmp", random.Random(3).randbytes(60_000))
        (victim.directory / "b.tmp").rename(victim.directory / path)

    context.stale, context.follow_ups = save_buffer, ["stale"]
    return ["sync"]


@register_scenario
def prepare_stale_binary_commit(context):
    prepare_stale_binary(context)
    context.victim.run("sync"), context.stale(context)
    context.follow_ups = ["none", "edit"]
    return ["sync"]


@register_scenario
def prepare_stale_renamed(context):
    victim = create_stale_save(context, False)
    victim.run("sync")
    context.stale(context)
    (victim.directory / "plots/a.csv").rename(victim.directory / "plots/z.csv")
    return ["sync"]


@register_scenario
def prepare_restore(context):
    victim, _ = create_team(context)
    edit_files(victim, "first"), (victim.directory / "other/c.txt").unlink(), victim.run("sync")
    edit_files(victim, "second")
    context.follow_ups = ["none"]
    return ["restore", ".", "--at", context.first]


@register_scenario
def prepare_undelete(context):
    victim, _ = create_team(context)
    shutil.rmtree(victim.directory / "plots"), victim.run("sync")
    context.follow_ups = ["none", "colleague"]
    return ["restore", "plots"]


@register_scenario
def prepare_mass_deletion(context):
    victim, _ = create_team(context)
    [victim.write(f"many/{index}.txt", create_text(index, 2)) for index in range(40)]
    victim.run("sync"), shutil.rmtree(victim.directory / "many")
    context.follow_ups = ["none"]
    return ["sync"]


@register_scenario
def prepare_mass_restore(context):
    prepare_mass_deletion(context)
    context.victim.run("sync", expected=None)
    return ["restore", "."]


@register_scenario
def prepare_receive_deletion(context):
    prepare_mass_deletion(context)
    context.victim.run("restore", "."), context.alice.run("sync")
    shutil.rmtree(context.alice.directory / "many"), context.alice.run("sync", "--allow-mass-deletion")
    return ["sync"]


@register_scenario
def prepare_compact(context):
    victim, _ = create_team(context)
    edit_files(victim, "first"), victim.run("sync")
    add_refill_facts(context)
    context.follow_ups = ["none", "colleague"]
    return ["compact"]


@register_scenario
def prepare_compacted_receive(context):
    victim, alice = create_team(context)
    victim.run("compact")
    alice.write("plots/deep/b.bin", random.Random(2).randbytes(50_000)), (alice.directory / "other/c.txt").unlink()
    (alice.directory / "plots/a.csv").rename(alice.directory / "a.csv"), alice.run("sync")
    add_refill_facts(context)
    context.follow_ups = ["none"]
    return ["sync"]


@register_scenario
def prepare_compacted_refill(context):
    victim, _ = create_team(context)
    edit_files(victim, "first"), victim.run("sync"), victim.run("compact")
    context.relay.stop(), shutil.rmtree(context.relay.data), context.relay.start()
    add_refill_facts(context)
    context.follow_ups = ["none"]
    return ["sync"]


@register_scenario
def prepare_evict(context):
    create_team(context, context.alice)
    context.follow_ups = ["none", "colleague", "edit", "pin"]
    context.pin = lambda _: context.run_command(context.victim, "pin", "*")
    return ["evict", "plots/"]


@register_scenario
def prepare_evict_own(context):
    victim, _ = create_team(context)
    edit_files(victim, "first"), victim.run("sync")
    context.follow_ups = ["none"]
    return ["evict", "plots/", "--trust-relay"]


@register_scenario
def prepare_evict_refused(context):
    victim, _ = create_team(context)
    victim.run("compact")
    add_refill_facts(context)
    context.follow_ups = ["none"]
    return ["evict", "plots/"]


@register_scenario
def prepare_leave(context):
    victim, _ = create_team(context, context.alice)
    context.follow_ups = ["rejoin"]
    context.repeats = False
    context.rejoin = lambda _: [
        edit_as_colleague(context),
        context.run_command(victim, "leave"),
        context.run_command(victim, "clone", context.url, victim.directory),
    ]
    return ["leave"]


@register_scenario
def prepare_purge(context):
    victim, _ = create_team(context)
    edit_files(victim, "first"), victim.run("sync")
    add_erasure_facts(context)
    context.follow_ups = ["none", "colleague"]
    return ["purge", "plots", "--recovery-home", context.recovery.home]


@register_scenario
def prepare_purge_keep(context):
    command = prepare_purge(context)
    context.victim.write("plots/deep/b.bin", random.Random(2).randbytes(50_000)), context.victim.run("sync")
    context.follow_ups = ["none", "edit"]
    return [*command, "--keep-current"]


@register_scenario
def prepare_receive_purge(context):
    context.alice.run(*prepare_purge(context)), context.alice.run("sync")
    context.follow_ups = ["none", "edit"]
    return ["sync"]


def add_outsider(context):
    victim, alice = create_team(context)
    bob = context.bob = driver.Device(context.other, "bob")
    victim.run("member", "add", bob.key, "--name", "bob"), victim.run("sync"), bob.run("clone", context.url, bob.directory)
    bob.write("bob.txt", create_text("b")), bob.run("sync"), victim.run("sync")
    context.collect_facts = lambda: [f"bob {context.run_command(bob, 'sync').returncode} {sorted(bob.get_tree().items())}"[:400]]
    context.follow_ups = ["none", "edit"]
    return victim, alice, bob


@register_scenario
def prepare_remove(context):
    return ["member", "remove", add_outsider(context)[2].key]


@register_scenario
def prepare_receive_removal(context):
    victim, alice, bob = add_outsider(context)
    alice.run("sync"), edit_files(bob, "late"), bob.write("late.txt", create_text("l")), bob.run("sync"), victim.run("sync")
    alice.run("member", "remove", bob.key), alice.run("sync")
    return ["sync"]


@register_scenario
def prepare_clone(context):
    create_team(context, clones=False)
    context.follow_ups = ["none", "colleague"]
    return ["clone", context.url, context.victim.directory]


@register_scenario
def prepare_clone_copy(context):
    command = prepare_clone(context)
    shutil.copytree(context.alice.directory, context.victim.directory, ignore=shutil.ignore_patterns(".gannet"))
    edit_files(context.alice, "first"), (context.alice.directory / "other/c.txt").unlink(), context.alice.run("sync")
    return command


@register_scenario
def prepare_join(context):
    alice = context.alice
    alice.run("init", alice.directory, "--relay", context.relay.url, "--member-name", "alice")
    alice.write("a.txt", create_text("a"))
    link = re.search(r"gannet\S*:\S{40,}?(?=\")", json.dumps(alice.get_json("invite", "create", "--name", "victim")))[0]
    alice.run("sync")
    context.follow_ups = ["none", "colleague"]
    return ["join", link, "--into", context.work]


@register_scenario
def prepare_init(context):
    victim = context.victim
    victim.write("a.txt", create_text("a"))
    context.collect_facts = lambda: [f"repositories {len(victim.get_json('repositories')['repositories'])}"]
    context.follow_ups = ["none"]
    return ["init", victim.directory, "--relay", context.relay.url]


@register_scenario
def prepare_repair(context):
    victim, _alice = create_team(context)
    edit_files(victim, "first"), victim.run("commit")
    for file in [*victim.home.rglob("history.log"), *victim.home.rglob("*.pack")]:
        with open(file, "r+b") as stream:
            stream.seek(min(1500, file.stat().st_size // 2)), stream.write(b"\xff" * 8)
    context.follow_ups = ["none", "edit"]
    return ["verify", "--repair"]


@register_scenario
def prepare_lost_indexes(context):
    victim, _alice = create_team(context)
    edit_files(victim, "first"), victim.run("commit")
    [file.unlink() for file in [*victim.home.rglob("*.sqlite*"), *victim.directory.glob(".gannet/state.sqlite*")]]
    context.follow_ups = ["none", "colleague"]
    return ["sync"]


@register_scenario
def prepare_restored_home(context):
    victim, alice = create_team(context)
    shutil.copytree(victim.home, context.other / "backup")
    edit_files(victim, "first"), victim.run("sync"), alice.run("sync"), edit_files(alice, "second"), alice.run("sync")
    victim.write("unpushed.txt", create_text("u")), victim.run("commit")
    driver.restore_directory(context.other / "backup", victim.home)
    return ["sync"]


@register_scenario
def prepare_restored_directory(context):
    victim, _alice = create_team(context)
    shutil.copytree(victim.directory, context.other / "backup")
    edit_files(victim, "first"), (victim.directory / "other/c.txt").unlink(), victim.write("new.txt", create_text("u")), victim.run("sync")
    driver.restore_directory(context.other / "backup", victim.directory)
    return ["sync"]


@register_scenario
def prepare_bundle_apply(context):
    _victim, alice = create_team(context)
    edit_files(alice, "first"), alice.run("bundle", "create", context.other / "a.bundle")
    context.sync = ["status"]
    context.follow_ups = ["none", "edit"]
    return ["bundle", "apply", context.other / "a.bundle"]


@register_scenario
def prepare_bundle_create(context):
    victim, _alice = create_team(context)
    victim.run("bundle", "create", context.work / "a.bundle", "--part-size", "300kB", expected=None)
    edit_files(victim, "first")
    context.sync = ["bundle", "apply", context.work / "a.bundle"]
    context.follow_ups = ["none"]
    return ["bundle", "create", context.work / "a.bundle"]


@register_scenario
def prepare_stale_only_row(context):
    """The save keeps the received rows but one, so that it gets only a notice."""
    victim, alice = create_team(context)
    buffer = (victim.directory / "plots/a.csv").read_bytes()
    append_bytes(alice.directory / "plots/a.csv", b"colleague,nest,7\n"), alice.run("sync"), victim.run("sync")
    (victim.directory / "plots/a.csv").read_bytes()
    victim.write("plots/a.csv", buffer + b"stale,y,2\n")
    context.follow_ups = ["none"]
    return ["commit"]


def create_organization(context):
    victim, alice = context.victim, context.alice
    victim.run(
        "organization", "create", "team", "--relay", context.relay.url, "--key-home", context.other / "key", "--member-name", "victim"
    )
    context.bob = driver.Device(context.other, "bob")
    rows = f"person,key,repository,role\nalice,{alice.key},one;two,writer\nbob,{context.bob.key},one;two,writer\ncarol,,one;two,admin\n"
    (context.other / "people.csv").write_text(rows)
    context.sync, context.follow_ups = ["sync", "--all"], ["none"]

    def collect_facts():
        for repository in victim.get_json("repositories")["repositories"]:
            selection = ["--repository", repository["repository_id"]]
            listing = victim.get_json(*selection, "member", "list")
            yield f"{repository['name']} {sorted((str(member.get('name')), member['role']) for member in listing['members'])}"
            yield f"{repository['name']} remotes {len(victim.get_json(*selection, 'remote', 'list')['remotes'])}"
            yield f"{repository['name']} " + re.sub(r"[0-9a-f]{8,}|\d+", "", victim.run(*selection, "invite", "list").stdout.decode())
        yield f"repository count {len(victim.get_json('repositories')['repositories'])}"
        yield re.sub(r"[0-9a-f]{8,}|\d+", "", victim.run("organization", "list").stdout.decode())
        yield "reconcile " + victim.run("organization", "reconcile", "--dry-run", expected=None).stdout.decode()
        for file in sorted(context.work.glob("*.csv")):
            yield f"{file.name} links {file.read_text().count('gannet')}"

    context.collect_facts = collect_facts
    return ["organization", "import", context.other / "people.csv"]


@register_scenario
def prepare_organization_import(context):
    return [*create_organization(context), "--output", context.work / "links.csv"]


def import_organization(context):
    context.victim.run(*create_organization(context)), context.victim.run("sync", "--all")


@register_scenario
def prepare_organization_change(context):
    import_organization(context)
    (context.other / "people.csv").write_text("person,repository,role\nalice,one,reader\nalice,two,none\ncarol,one;two,reader\n")
    return ["organization", "import", context.other / "people.csv", "--replace"]


@register_scenario
def prepare_organization_remove(context):
    import_organization(context)
    return ["organization", "remove", "bob", "carol"]


@register_scenario
def prepare_organization_restore(context):
    context.victim.run(*prepare_organization_remove(context))
    return ["organization", "restore", "bob"]


@register_scenario
def prepare_organization_rotate(context):
    import_organization(context)
    collect_facts = context.collect_facts
    context.collect_facts = lambda: [
        *collect_facts(),
        *(
            f"{home.name} {context.victim.run('organization', 'remove', 'bob', '--key-home', home, expected=None).returncode}"
            for home in (context.other / "key", context.work / "next")
        ),
    ]
    return ["organization", "rotate", "--succession-key", context.other / "key.succession.key", "--key-home", context.work / "next"]


@register_scenario
def prepare_organization_create(context):
    context.sync, context.follow_ups = ["sync", "--all"], ["none"]
    keys = ["--succession-key", context.work / "key.succession.key", "--key-home", context.work / "next"]
    context.collect_facts = lambda: [f"rotate {context.victim.run('organization', 'rotate', *keys, expected=None).returncode}"]
    return ["organization", "create", "team", "--relay", context.relay.url, "--key-home", context.work / "key"]


@register_scenario
def prepare_remove_all(context):
    import_organization(context)
    return ["member", "remove", "--all", context.bob.key]


def add_linked_device(context):
    victim, _alice, bob = add_outsider(context)
    tablet = driver.Device(context.other, "tablet")
    link = re.search(r"gannet\S*:\S{40,}?(?=\")", json.dumps(bob.get_json("device", "link")))[0]
    bob.get_json("device", "link"), bob.run("sync"), tablet.run("join", link, "--bare"), victim.run("sync")
    context.collect_facts = lambda: [
        re.sub(r"[0-9a-f]{8,}|\d+", "", victim.run(*command, "list").stdout.decode()) for command in (["invite"], ["member"])
    ]
    context.follow_ups = ["none"]
    return bob


@register_scenario
def prepare_lower_role(context):
    return ["member", "role", add_linked_device(context).key, "reader"]


@register_scenario
def prepare_remove_linked(context):
    return ["member", "remove", "--linked", add_linked_device(context).key]


def write_shapefile(device, tags):
    features = [
        {"type": "Feature", "geometry": {"type": "Point", "coordinates": [len(tag), 1]}, "properties": {"tag": tag}} for tag in tags
    ]
    [file.unlink() for file in device.directory.glob("nests.???")]
    source = json.dumps({"type": "FeatureCollection", "features": features})
    driver.subprocess.run(["ogr2ogr", device.directory / "nests.shp", "/vsistdin/"], input=source, text=True, check=True)


def create_shapefile(context):
    victim, alice = create_team(context)
    write_shapefile(alice, ["a"]), alice.run("sync"), victim.run("sync")
    context.follow_ups = ["none", "rewrite"]
    context.rewrite = lambda _: write_shapefile(victim, ["a", "after"])
    write_shapefile(alice, ["a", "bb"]), alice.run("sync")
    return victim


@register_scenario
def prepare_set_receive(context):
    create_shapefile(context)
    return ["sync"]


@register_scenario
def prepare_set_conflict(context):
    write_shapefile(create_shapefile(context), ["a", "ccc"])
    return ["sync"]


@register_scenario
def prepare_set_resolve(context):
    prepare_set_conflict(context), context.victim.run("sync")
    context.follow_ups = ["none"]
    return ["resolve", "nests.shp", "--keep", next(context.victim.directory.glob("*.conflict-*.shp")).name]


@register_scenario
def prepare_database_only(context):
    victim, alice = create_team(context)
    for device in (alice,):
        execute_sql(
            device.directory / "r.sqlite",
            "CREATE TABLE nests (id INTEGER PRIMARY KEY, note); INSERT INTO nests VALUES (1, zeroblob(90000)), (2, 'b')",
        )
    alice.run("sync"), victim.run("sync")
    execute_sql(alice.directory / "r.sqlite", "UPDATE nests SET note = 'short' WHERE id = 1; VACUUM")
    execute_sql(alice.directory / "d.sqlite", "UPDATE nests SET note = 'changed' WHERE id = 1")
    alice.run("sync")
    return ["sync"]


@register_scenario
def prepare_upgrade(context):
    current, driver.sys.modules["driver"].BINARY = driver.BINARY, os.environ["GANNET_0_3_0"]
    try:
        context.relay.stop(), shutil.rmtree(context.relay.data), context.relay.start()
        for device in (context.victim, context.alice):
            shutil.rmtree(device.home)
            device.key = device.get_json("id")["device_key"]
        victim, alice = create_team(context)
        edit_files(alice, "first"), alice.run("sync"), victim.run("sync"), edit_files(victim, "second"), victim.run("commit")
    finally:
        driver.sys.modules["driver"].BINARY = current
    return ["sync"]


@register_scenario
def prepare_repair_intact(context):
    victim, _ = create_team(context)
    edit_files(victim, "first"), victim.run("commit"), victim.write("new.bin", random.Random(5).randbytes(90_000)), victim.run("commit")
    context.first = victim.get_json("log")["operations"][0]["id"]
    victim.write("plots/deep/b.bin", b"short\n"), victim.run("commit")
    add_refill_facts(context)
    context.follow_ups, context.repeats = ["none"], False
    return ["verify", "--repair", "--accept-loss"]


@register_scenario
def prepare_unflushed_changes(context):
    """The user's changes are in the page cache when the command starts, and it always completes."""
    victim, alice = create_team(context)
    (alice.directory / "other/c.txt").unlink(), (alice.directory / "empty").rmdir(), alice.run("sync"), victim.run("sync", "--no-content")

    def change_files():
        directory = victim.directory
        (directory / "plots/deep/b.bin").rename(directory / "b.bin"), (directory / "plots/deep").rmdir()
        (directory / "small.txt").chmod(0o755), (directory / "new/empty").mkdir(parents=True)
        (directory / "plots").rename(directory / "sites"), append_bytes(directory / "sites/a.csv", b"x,y,1\n")

    context.prepare_trial, context.follow_ups = change_files, ["none"]
    return ["sync"]


@register_scenario
def prepare_organization_revert(context):
    """After the import has been completed, a later one returns the former roles."""
    import_organization(context)
    (context.other / "change.csv").write_text("person,repository,role\nalice,one,reader\nbob,two,none\n")
    command = ["organization", "import", context.other / "change.csv"]
    context.follow_ups, context.repeats = ["revert"], False
    context.revert = lambda _: [
        context.run_command(context.victim, *command[:2], context.other / name) for name in ("change.csv", "people.csv")
    ]
    return command


def append_features(device, *tags):
    features = [
        {"type": "Feature", "geometry": {"type": "Point", "coordinates": [sum(tag.encode()) % 90, 1]}, "properties": {"tag": tag}}
        for tag in tags
    ]
    file, source = device.directory / "nests.gpkg", json.dumps({"type": "FeatureCollection", "features": features})
    options = ["-append"] if file.exists() else ["-f", "GPKG"]
    driver.subprocess.run(["ogr2ogr", *options, file, "/vsistdin/", "-nln", "nests"], input=source, text=True, check=True)


@register_scenario
def prepare_copied_ids(context):
    """The victim has copied id 3 to a CSV file, and receives an update that gives the id to another feature."""
    victim, alice = context.victim, context.alice
    url = victim.get_json("init", victim.directory, "--relay", context.relay.url)["url"]
    (
        append_features(victim, "base-1", "base-2"),
        victim.run("member", "add", alice.key),
        victim.run("sync"),
        alice.run("clone", url, alice.directory),
    )
    append_features(victim, "victim-1"), victim.run("sync")
    append_features(alice, "alice-1", "alice-2"), alice.run("sync")
    victim.write("samples.csv", b"nest_id\n3\n"), victim.run("commit")
    append_features(alice, "alice-3"), alice.run("sync")
    context.follow_ups = ["none"]
    return ["sync"]


@register_scenario
def prepare_unflushed_transaction(context):
    """The deletion of a rollback journal is not durable when the commit starts. A saved version must keep its row."""
    victim, _alice = create_team(context)
    execute_sql(victim.directory / "r.sqlite", "CREATE TABLE nests (id INTEGER PRIMARY KEY, note)"), victim.run("sync")
    count = len(victim.get_json("log")["operations"])

    def collect_facts():
        with contextlib.closing(sqlite3.connect(victim.directory / "r.sqlite")) as connection:
            has_row = bool(connection.execute("SELECT * FROM nests").fetchall())
        yield f"row lost after its commit: {not has_row and len(victim.get_json('log')['operations']) > count}"

    context.prepare_trial = lambda: execute_sql(victim.directory / "r.sqlite", "INSERT INTO nests VALUES (1, 'a')")
    context.follow_ups, context.collect_facts = ["none"], collect_facts
    return ["commit"]


@register_scenario
def prepare_daemon(context):
    """A daemon that meets a transient fault must finish three exchanges with no restart and no command."""
    victim, alice = create_team(context)
    append_bytes(victim.directory / "other/c.txt", b"victim 1\n")
    (
        append_bytes(alice.directory / "plots/deep/b.bin", b"alice 1\n"),
        execute_sql(alice.directory / "d.sqlite", "INSERT INTO nests VALUES (9, 'alice')"),
    )
    append_bytes(alice.directory / "plots/a.csv", b"alice,x,1\n"), append_bytes(victim.directory / "plots/a.csv", b"victim,y,2\n")
    alice.run("sync")

    def list_contents(device):
        return {file.name: hashlib.sha256(file.read_bytes()).digest() for file in list_files(device) if file.suffix != ".sqlite"}

    def drive_daemon(daemon):
        for step in range(3):
            if daemon.poll() is not None:
                yield "the daemon exited"
                return
            if step == 1:
                victim.write("new/file.bin", random.Random(7).randbytes(20_000))
            elif step == 2:
                (alice.directory / "other").rename(alice.directory / "renamed"), append_bytes(alice.directory / "new/file.bin", b"alice")
            deadline = driver.time.monotonic() + 45
            while daemon.poll() is None:
                alice.run("sync", expected=None)
                with contextlib.suppress(FileNotFoundError):
                    if list_contents(alice) == list_contents(victim) and victim.get_json("status", expected=None).get("verdict") == "safe":
                        break
                if driver.time.monotonic() > deadline:
                    yield f"stall in step {step}: {victim.run('status', expected=None).stdout.decode()[-400:]}"
                    return
                driver.time.sleep(0.4)

    context.drive_daemon, context.follow_ups, context.repeats = drive_daemon, ["none"], False
    return ["daemon"]
