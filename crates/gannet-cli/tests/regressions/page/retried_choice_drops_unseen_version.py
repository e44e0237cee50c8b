# Bug: page2-2
# Requires: chromium
"""Bob keeps his photograph while Alice's is downloading. The page repeats his request until hers arrives, and drops it.

--control: he chooses again after it has arrived, which ends the conflict.
"""

from page_driver import *

root, relay, alice, bob = create_devices("alice", "bob")
alice.create_repository("birds", relay)
alice.invite_device(bob, "birds", "Bob")
path = "birds/nest.jpg"
alice.write_file(path, generate_bytes(0, 50_000))
for device in (alice, bob):
    device.sync_all()
for seed, device in enumerate((alice, bob), 1):
    device.write_file(path, generate_bytes(seed, 50_000))
alice.run_command("sync", "--all", "--no-content")
bob.sync_all(expected=(3,))
bob.start_daemon()
browser = Browser(bob, repository="birds", screen="conflicts", path="nest.jpg")
browser.wait_for_text("when all have been downloaded")
wait_for_value(lambda: bob.query_page("status.json")["repositories"][0]["connections"][0]["is_connected"], "the connection")
browser.open_screen(repository="birds", screen="conflicts", path="nest.jpg")
browser.activate_control("Keep this version: Bob")
browser.confirm_dialog()
browser.wait_for_text("Downloading the content first")
alice.sync_all()
message = browser.wait_for_action()
if IS_CONTROL and "Resolved" not in message:
    browser.open_screen(repository="birds", screen="conflicts", path="nest.jpg")
    browser.activate_control("Keep this version: Bob")
    browser.confirm_dialog()
    message = browser.wait_for_action()
conflicts = bob.get_json("-C", "birds", "conflicts")["conflicts"]
report_result(bool(conflicts) != IS_CONTROL, f"the conflict has ended: {IS_CONTROL}", f"{message} {conflicts}")
