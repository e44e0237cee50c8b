# Bug: input6-10
# Variants: --removed-by-name
"""Only a grant that never had effect is ignored. A key that a cutoff excluded, or that an admin removed, gets no repository.

With --control, nobody adds the key, and the import grants it.
"""

import json
import re

from membership import *

root = set_up()
relay = Relay(root)
admin, reader, tablet = create_organization(root, relay), Device(root, "reader"), Device(root, "tablet")
admin.import_rows([f"Reader,,{reader.key},,birds,reader"])
sync_devices(admin)
birds = next(repository for repository in admin.get_json("repositories")["repositories"] if repository["name"] == "birds")
repository_id = re.search("[0-9a-f]{64}", json.dumps(birds))[0]
reader.run("clone", relay.url.split("&token")[0].replace("?", f"/{repository_id}?"), reader.directory)
is_named = "--removed-by-name" in sys.argv
removal = ("--repository", "birds", "member", "remove")
if is_named:
    admin.run(*removal, reader.key)
    sync_devices(admin)
if not IS_CONTROL:
    reader.run("member", "add", tablet.key, "--role", "reader")
    sync_devices(reader, admin)
    admin.run(*removal, *([tablet.key] if is_named else [reader.key, "--cutoff", "none"]))
admin.import_rows([f"Tablet,,{tablet.key},,birds;whales,writer"])
role = admin.get_role(tablet, "whales")
report_result("a role in whales only with --control", f"role {role}", (role == "writer") == IS_CONTROL)
