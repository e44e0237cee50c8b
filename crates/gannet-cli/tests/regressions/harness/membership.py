"""Shared set-up for the membership and erasure scripts. TRACE=1 prints every command and its output."""

import csv
import io
import os
import random
import sys
import traceback

import driver
from driver import Relay, require, restore_directory, set_up

IS_CONTROL = "--control" in sys.argv


class Device(driver.Device):
    def run(self, *arguments, **options):
        result = super().run(*arguments, **options)
        if os.environ.get("TRACE") and "--json" not in arguments:
            output = result.stderr if arguments[0] in ("cat", "export-history") else result.stdout + result.stderr
            print(f"[{self.root.name}] gannet", *(str(argument)[:40] for argument in arguments), "->", result.returncode)
            print("".join(f"      {line[:260]}\n" for line in output.decode(errors="replace").splitlines()), end="")
        return result

    def try_run(self, *arguments, **options):
        return self.run(*arguments, expected=None, **options)

    def sync_all(self):
        return self.try_run("sync", "--all", "--timeout", 40)

    def read(self, path):
        target = self.directory / path
        return target.read_bytes() if target.is_file() else None

    def join_invitation(self, link, repository_name, *arguments, **options):
        result = self.run("join", link, "--into", self.root, *arguments, **options)
        self.directory = self.root / repository_name
        return result

    def get_role(self, member, repository_name=None):
        selector = ("--repository", repository_name) if repository_name else ()
        members = self.get_json(*selector, "member", "list")["members"]
        return next((item["role"] for item in members if item["key"][:64] == member.key[:64]), None)

    def import_rows(self, rows, *arguments, **options):
        """Imports the CSV `rows`, and returns the invitation links by person."""
        text = "person,devices,key,group,repository,role\n" + "".join(row + "\n" for row in rows)
        result = self.run("organization", "import", "-", *arguments, stdin=text.encode(), **options)
        table = csv.reader(io.StringIO(result.stdout.decode("utf-8-sig")))
        return {row[0]: cell for row in table for cell in row if cell.startswith("gannet://join/")}


def sync_devices(*devices):
    for device in devices:
        device.sync_all()


def create_repository(root, relay, roles):
    """Creates `birds` with a recovery key. Returns its URL, the recovery home, the creator and a member per item of `roles`."""
    recovery, creator = Device(root, "recovery"), Device(root, "alice")
    url = creator.get_json(
        "init", creator.directory, "--name", "birds", "--member-name", "alice", "--relay", relay.url, "--recovery-key", recovery.key
    )["url"]
    members = [Device(root, name) for name in roles]
    for member, (name, role) in zip(members, roles.items()):
        creator.run("member", "add", member.key, "--name", name, "--role", role)
    creator.run("sync")
    for member in members:
        member.run("clone", url, member.directory)
    return url, recovery.home, creator, *members


def create_organization(root, relay):
    admin = Device(root, "alice")
    admin.run("organization", "create", "galloway", "--relay", relay.url, "--key-home", root / "key-home", "--member-name", "alice")
    return admin


def add_organization_admin(root, relay, first_admin, name):
    """Follows the section "Admins" of docs/organizations.md."""
    admin = Device(root, name)
    link = get_link(first_admin.get_json("invite", "create", "organization:galloway", "--role", "admin", "--name", name))
    first_admin.run("sync", "--all")
    admin.run("join", link, "--bare")
    first_admin.run("sync", "--all")
    first_admin.run("organization", "reconcile")
    first_admin.run("sync", "--all")
    admin.run("discover")
    sync_devices(admin, first_admin)
    return admin


def get_link(result):
    return next(value for value in result.values() if str(value).startswith("gannet://join/"))


def generate_bytes(seed, length=40_000):
    return random.Random(seed).randbytes(length)


def get_head(device, path):
    """Returns the id of the newest operation that changed `path`."""
    return device.get_json("log", path)["operations"][0]["id"]


def report_result(expected, actual, is_correct):
    print(f"expected: {expected}\ngot:      {actual}\n{'PASS' if is_correct else 'FAIL'}")
    sys.exit(0 if is_correct else 1)


def create_contest(root, relay):
    """Two devices use one invitation, through the relay and through a peer, and each syncs a file. Returns the admin, the peer and both."""
    _, _, admin, peer = create_repository(root, relay, {"carol": "writer"})
    link = get_link(admin.get_json("invite", "create", "--name", "Bob"))
    sync_devices(admin, peer)
    _, peer_url = peer.serve()
    first, second = Device(root, "first"), Device(root, "second")
    first.join_invitation(link, "birds")
    second.join_invitation(link, "birds", "--remote", peer_url)
    first.write("first.bin", generate_bytes(1))
    second.write("second.bin", generate_bytes(2))
    sync_devices(first, second, peer, admin, first, second)
    require(sorted(admin.get_tree()) == ["first.bin", "second.bin"], "the files of both devices did not arrive")
    return admin, peer, first, second
