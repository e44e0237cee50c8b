# Bug: input6-6
# Requires: GANNET_0_3_0
"""Release 0.3.0 writes under the epoch of `invalid_seals.bundle`, and does not repeat its seals. Bob's status must name their author.

With --control, alice does not receive that bundle, and bob is safe.
"""

from recorded_team import *

driver = sys.modules["driver"]
root = set_up()
relay, alice, bob = start_recorded_relay(root), RecordedDevice(root, "alice"), RecordedDevice(root, "bob")
binaries = {alice: pathlib.Path(os.environ["GANNET_0_3_0"]), bob: driver.BINARY}


def run_command(device, *arguments):
    driver.BINARY = binaries[device]
    return device.run(*arguments, expected=(0, 3))


def get_problems():
    return {problem["kind"]: problem["detail"] for problem in json.loads(run_command(bob, "status", "--json").stdout)["problems"]}


for device in (alice, bob):
    run_command(device, "bundle", "apply", get_bundle_path("base"))
    run_command(device, "remote", "add", relay.url)
if not IS_CONTROL:
    run_command(alice, "bundle", "apply", get_bundle_path("invalid_seals"))
alice.write("notes.txt", b"notes")
for device in (alice, bob):
    run_command(device, "sync")
author = get_problems().get("invalid_key")
run_command(alice, "member", "remove", "mock-reader")
for device in (alice, bob):
    run_command(device, "sync")
report_result(
    "the status names mock-reader, and its removal brings notes.txt",
    f"author {author!r}, then problems {get_problems()} and files {sorted(bob.get_tree())}",
    ("mock-reader" in (author or "")) != IS_CONTROL and "invalid_key" not in get_problems() and bob.has_content(b"notes"),
)
