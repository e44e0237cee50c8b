# Bug: page2-4
# Variants: --blocked
"""The relay's operator drops a repository. Its connected daemon says `safe` until the next save.

--blocked blocks the device's key instead. --control does neither.
"""

from page_driver import *

root, relay, alice = create_devices("alice")
alice.create_repository("birds", relay)
alice.write_file("birds/nest.jpg", generate_bytes(0, 50_000))
alice.sync_all()
alice.start_daemon()
wait_for_value(lambda: alice.count_events("complete"), "the first sync")
alice.wait_until_safe()
rule = ["block", alice.key] if has_option("--blocked") else ["drop", alice.get_repository_id("birds")]
if not IS_CONTROL:
    alice.run_command("relay", *rule, "--data", relay.data)


def is_safe():
    return alice.query_page("status.json")["repositories"][0]["verdict"] == "safe"


def is_refused():
    return any(problem["kind"] == "remote_refused" for problem in alice.query_page("status.json")["repositories"][0]["problems"])


if IS_CONTROL or not wait_until(is_refused, 30):
    report_result(is_safe() == IS_CONTROL, f"safe: {IS_CONTROL}", is_safe())
alice.run_command("relay", *rule, "--undo", "--data", relay.data)
report_result(wait_until(is_safe, TIMEOUT_S), "safe again after --undo", alice.query_page("status.json"))
