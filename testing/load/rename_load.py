"""Random updates and renames of 60 CSV files on two devices, then one save of each by Bob.

Usage: rename_load.py SEED [--upgrade] [--blocks]. --upgrade runs the first steps on $GANNET_0_3_0. --blocks uses files above the inline size.
A fresh save must become the only version. A stale save must lose no row without a notice. Exit status: 1 if a check fails.
"""

import pathlib
import random
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from survey import *

# isort: split
import driver

rng, current_binary = random.Random(int(sys.argv[1])), driver.BINARY
if "--upgrade" in sys.argv:
    driver.BINARY = os.environ["GANNET_0_3_0"] and type(current_binary)(os.environ["GANNET_0_3_0"])
files = [
    {
        "path": f"f{index}/d0/f{index}t0.csv",
        "index": index,
        "trace": [],
        "rows": ["tag,stage,note"] + [f"f{index}r{row},eggs,{rng.random()}" for row in range(300 if "--blocks" in sys.argv else 8)],
    }
    for index in range(60)
]
encode_rows = lambda rows: ("\n".join(rows) + "\n").encode()
alice, bob = start_team(["alice", "bob"], lambda device: [device.write(file["path"], encode_rows(file["rows"])) for file in files])
read_rows = lambda device, path: (device.directory / path).read_text().splitlines()
for file in files:
    file["buffer"] = read_rows(bob, file["path"])


def run_step(device, file, step):
    actions = rng.choice(
        [[], [], ["append"], ["cell"], ["rename"], ["move"], ["append", "move"], ["back"], ["read"]]
        if device is alice
        else [[], [], [], ["rename"], ["move"], ["read"], ["load"], ["back"]]
    )
    for action in actions:
        prefix, directory, name = file["path"].split("/")
        if action == "append":
            file["rows"] = file["rows"] + [f"{prefix}a{step},new,{rng.random()}"]
        elif action == "cell":
            file["rows"] = [
                row.replace("eggs", f"chicks{step}") if index == 1 + step % 8 else row for index, row in enumerate(file["rows"])
            ]
        elif action in ("read", "load"):
            rows = read_rows(device, file["path"])
            if action == "load":
                file["buffer"] = rows
        else:
            target = {
                "rename": f"{prefix}/{directory}/{prefix}t{step}.csv",
                "move": f"{prefix}/d{step}/{name}",
                "back": f"{prefix}/d0/{prefix}t0.csv",
            }[action]
            if target == file["path"]:
                continue
            (device.directory / target).parent.mkdir(exist_ok=True)
            (device.directory / file["path"]).rename(device.directory / target)
            file["path"] = target
        if action in ("append", "cell"):
            device.write(file["path"], encode_rows(file["rows"]))
        file["trace"].append(f"{device.root.name[0]}:{action}")


step = 0
for round_index in range(3):
    for device, count in ((alice, rng.choice([1, 2])), (bob, 1)):
        device.run("sync")
        for _ in range(count):
            step += 1
            for file in files:
                run_step(device, file, step)
            device.run("commit", "--allow-mass-deletion")
        device.run("sync")
        for file in files:
            file["trace"].append("|")
    if round_index == 0:
        driver.BINARY = current_binary
for file in files:
    file["mode"] = mode = rng.choice(["stale", "append", "cell", "delete"])
    rows = list(file["buffer"]) if mode == "stale" else read_rows(bob, file["path"])
    if mode == "cell":
        rows[3] += "9"
    elif mode == "delete":
        del rows[8]
    else:
        rows.append(f"bob{file['index']},x,1")
    file["saved"] = rows
    bob.write(file["path"], encode_rows(rows))
output = format_output(bob.run("sync"))
sync_devices(alice, bob)
output += bob.run("status", "--json", expected=None).stdout.decode()
failure_count = 0
for file in files:
    paths = [path for path in list_files(alice) if path.startswith(f"f{file['index']}/")]
    versions = [read_rows(alice, path) for path in paths]
    if file["mode"] == "stale":
        is_correct = {*file["rows"], file["saved"][-1]} <= {row for rows in versions for row in rows}
    else:
        is_correct = versions == [file["saved"]]
    if not is_correct:
        has_notice = file["path"] in output
        failure_count += not has_notice or file["mode"] != "stale"
        print(file["mode"], f"notice={has_notice}", len(paths), " ".join(file["trace"]))
print("failure_count", failure_count)
sys.exit(failure_count > 0)
