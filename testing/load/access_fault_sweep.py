"""Usage: access_fault_sweep.py purge|purge_sync|remove|none eio|kill [STRIDE]. It needs cc.

Fails or kills one command at each of its writes, repeats it, and checks the outcome.
"""

import pathlib
import subprocess
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from membership import *

scenario, kind, stride = sys.argv[1], sys.argv[2], int((sys.argv[3:] or [1])[0])
root = set_up()
source = pathlib.Path(driver.__file__).resolve().parents[1] / "power/fault_library.c"
subprocess.run(["cc", "-shared", "-fPIC", "-o", root / "fault.so", source], check=True)
(state := root / "state").mkdir()
relay, base = Relay(state), generate_bytes(1, 200_000)
if scenario.startswith("purge"):
    url, recovery_home, alice, bob, carol = create_repository(state, relay, {"bob": "writer", "carol": "reader"})
    bob.write("a.bin", base)
    sync_devices(bob, alice)
    operation = get_head(alice, "a.bin")
    bob.write("a.bin", content := base + b"second")
    sync_devices(bob, alice)
    device, command = alice, ("purge", "a.bin", "--keep-current", "--recovery-home", recovery_home)
    if scenario == "purge_sync":
        bob.write("a.bin", content := base + b"second third")
        bob.run("commit")
        alice.run("purge", "a.bin", "--recovery-home", recovery_home)
        sync_devices(alice)
        device, command = bob, ("sync",)
else:
    alice, bob = create_organization(state, relay), Device(state, "bob")
    links = alice.import_rows(["Bob,,,,birds;seals,writer"])
    sync_devices(alice)
    bob.join_invitation(links["Bob"], "birds")
    sync_devices(alice)
    (root / "none.csv").write_text("person,repository,role\nBob,birds;seals,none\n")
    device, command = alice, ("organization", "remove", "Bob") if scenario == "remove" else ("organization", "import", root / "none.csv")
relay.stop()
subprocess.run(["cp", "-a", state, root / "snapshot"], check=True)


def list_violations():
    if scenario.startswith("purge"):
        sync_devices(*[bob, alice, carol] * 2)
        kinds = {problem["kind"] for member in (alice, bob, carol) for problem in member.get_json("status")["problems"]} - {"conflict"}
        checks = {
            "current file": all(member.has_content(content) for member in (alice, bob, carol)),
            "erased": not any(member.try_run("cat", "a.bin", "--at", operation).stdout for member in (alice, bob)),
            f"problems {kinds}": not kinds,
        }
    else:
        checks = {"removed": [alice.get_role(bob, name) for name in ("birds", "seals")] == [None, None]}
        alice.run("organization", "restore", "Bob")
        alice.import_rows(["Bob,,,,birds;seals,writer"])
        checks["undone"] = [alice.get_role(bob, name) for name in ("birds", "seals")] == ["writer"] * 2
    return [name for name, is_true in checks.items() if not is_true]


failures, success_count, index = [], 0, 0
while success_count < (15 if kind == "eio" else 3):
    subprocess.run(["rm", "-rf", state], check=True)
    subprocess.run(["cp", "-a", root / "snapshot", state], check=True)
    relay.start()
    variables = [f"LD_PRELOAD={root}/fault.so", f"FAULT_PATH={device.root}/", f"FAULT_KIND={kind}", f"FAULT_INDEX={index}"]
    exit_status = device.try_run(*command, prefix=["env", *variables]).returncode
    success_count = success_count + 1 if exit_status == 0 else 0
    repeated_status = exit_status and device.try_run(*command).returncode
    if violations := list_violations():
        failures.append((index, exit_status, repeated_status, violations))
    relay.stop()
    index += stride
print(sys.argv[1:], f"{index // stride} runs, failures: {failures}")
sys.exit(bool(failures))
