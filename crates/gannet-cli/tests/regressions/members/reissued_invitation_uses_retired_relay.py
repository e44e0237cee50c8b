# Bug: operator2-4
"""RE-10: after a move, the link that an import prints again joins only one of its repositories.

The others are requested from the old relay alone, although their admin has announced the new one.

--control adds the person after the move.
"""

from relay_driver import *

root = set_up()
import csv

old_relay, admin, person = Relay(root, "old"), Device(root, "admin"), Device(root, "person")
(root / "keys").mkdir()
admin.run("organization", "create", "galloway", "--relay", old_relay.url, "--key-home", root / "keys/key")


def import_people(names, output_name):
    """Returns the invitation link of each person that has one."""
    rows = ["person,group,repository,role", ",crew,birds; seals,writer", *(f"{name},crew,," for name in names)]
    (root / "people.csv").write_text("\n".join(rows) + "\n")
    admin.run("organization", "import", root / "people.csv", "--output", root / output_name)
    admin.run("sync", "--all")
    with (root / output_name).open(encoding="utf-8-sig") as file:
        return {row["person"]: row["invitation"] for row in csv.DictReader(file)}


import_people(["Eve"] if IS_CONTROL else ["Eve", "Fay"], "before.csv")
new_relay = Relay(root, "new", "--mirror", old_relay.url)
admin.run("remote", "announce", new_relay.url, "--all")
require(wait_until(lambda: admin.run("sync", "--all", expected=None).returncode == 0, 15), "the admin cannot sync")
old_relay.stop()
new_relay.stop()
new_relay.arguments = []
new_relay.start()
admin.run("remote", "remove", f"127.0.0.1:{old_relay.port}", "--all")

link = import_people(["Eve", "Fay"], "after.csv")["Fay"]
for _ in range(2):
    result = person.run("join", link, "--into", person.root, "--timeout", 12, expected=None)
person.run("discover", expected=None)
names = sorted(repository["name"] for repository in person.get_json("repositories")["repositories"])
report_result(names == ["birds", "seals"], "['birds', 'seals']", f"{names}; join: {describe_result(result)}")
