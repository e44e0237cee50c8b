# Bug: power6-6
"""After an import lowers the role of an open invitation, `invite list` still shows the former role (OR-4, MB-8).

The link that is listed as `admin` admits a reader. With --control, the first import gives the reader role.
"""

import re

from power_disk import IS_CONTROL, compare_values, driver, require_set_up, run_main, set_up


def main():
    root = set_up()
    relay, admin, carol = driver.Relay(root), driver.Device(root, "admin"), driver.Device(root, "carol")
    admin.run("organization", "create", "team", "--relay", relay.url, "--key-home", root / "key")
    for role in ["reader"] if IS_CONTROL else ["admin", "reader"]:
        (root / "people.csv").write_text(f"person,repository,role\ncarol,birds,{role}\n")
        output = admin.run("organization", "import", root / "people.csv").stdout.decode()
        admin.run("sync", "--all")
    listing = admin.run("--repository", "birds", "invite", "list").stdout.decode()
    carol.run("join", re.search(r"gannet://join/\w+", output)[0], "--bare")
    members = carol.get_json("--repository", "birds", "member", "list")["members"]
    require_set_up([member["role"] for member in members if member["name"] == "carol"] == ["reader"], "carol did not join as a reader")
    return compare_values("roles of the open invitations", ["reader"], re.findall(r"open +(\w+)", listing))


run_main(main)
