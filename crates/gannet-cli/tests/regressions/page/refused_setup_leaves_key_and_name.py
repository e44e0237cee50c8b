# Bug: page2-7
# Variants: --join
"""A Create that the relay refuses leaves a recovery key and a changed device name.

--join uses a used link, which leaves directories and that name. --control is accepted, and leaves all of them.
"""

from page_driver import *

root, relay, alice, bob, carol = create_devices("alice", "bob", "carol")
alice.create_repository("birds", relay)
link = alice.get_json("invite", "create", "birds")["invitation"]
alice.sync_all()
carol.start_daemon()
parameters = {"member_name": "Carol", "device_name": "renamed", "creates_directory": "true"}
if has_option("--join"):
    if not IS_CONTROL:
        bob.run_command("join", link, "--into", bob.root)
    created_path = carol.root / "field"
    status, body = carol.call_page("POST", "join", invitation=link, directory=created_path / "2027", **parameters)
else:
    created_path = carol.root / "key"
    url = relay.url if IS_CONTROL else re.sub("&token=[^&]*", "", relay.url)
    status, body = carol.call_page(
        "POST", "create", directory=carol.root / "seals", relay_address=url, recovery_directory=created_path, **parameters
    )
require_condition(status == (200 if IS_CONTROL else 422), f"the call returned {status}: {body}")
effects = [created_path.exists(), carol.query_page("setup")["device_name"] == "renamed"]
report_result(effects == [IS_CONTROL] * 2, f"{created_path.name} exists and the device is renamed: {IS_CONTROL}", effects)
