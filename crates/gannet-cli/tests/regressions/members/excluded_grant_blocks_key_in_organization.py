# Bug: input6-10
"""A removed reader adds a colleague's key after its cutoff. The next import then gives that colleague no repository."""

from database_driver import *


def import_rows(rows):
    (root / "people.csv").write_text("person,key,repository,role\n" + rows)
    result = admin.run("organization", "import", root / "people.csv", expected=None)
    admin.run("sync", "--all")
    return result


def get_url(name):
    repository = next(repository for repository in admin.get_json("repositories")["repositories"] if repository["name"] == name)
    repository_id = re.search("[0-9a-f]{64}", json.dumps(repository))[0]
    return relay.url.split("&token")[0].replace("?", f"/{repository_id}?")


root = set_up()
relay = Relay(root)
admin, carol, reader = (Device(root, name) for name in ("admin", "carol", "reader"))
admin.run("organization", "create", "survey", "--relay", relay.url, "--key-home", root / "key")
import_rows(f"Reader,{reader.key},birds,reader\nCarol,{carol.key},seals,writer\n")
reader.run("clone", get_url("birds"), reader.directory)
admin.run("organization", "remove", "Reader")
admin.run("sync", "--all")
if not IS_CONTROL:
    reader.run("member", "add", carol.key, "--role", "reader")
reader.run("sync", expected=(1,))
admin.run("sync", "--all")
result = import_rows(f"Carol,{carol.key},birds;whales,writer\n")
statuses = [carol.run("clone", get_url(name), carol.root / name, expected=None).returncode for name in ("birds", "whales")]
report_result("carol clones both repositories", f"clone statuses {statuses}: {result.stderr[-300:]!r}", statuses == [0, 0])
