"""Load: devices append unique CSV rows with `ls`, `cat` and `apply` with a base, in a random order with syncs.

Checker: no apply is refused, histories converge, and each acknowledged row is in the final file exactly once.
Usage: apply_with_bases.py SEED [--workdir]
"""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from network_driver import *

seed = int(sys.argv[1])
generator = random.Random(seed)
root = set_up()
relay = Relay(root)
url, (creator,) = create_team(root, relay.url, ["creator"])
padding = "".join(f"seed{index},{index}\n" for index in range(generator.choice([3, 600])))
creator.write_file("t.csv", f"name,value\n{padding}".encode())
devices = [Device(root, name) for name in "abc"]
for device in devices:
    creator.run("member", "add", device.key)
creator.run("sync")
for device in devices:
    device.run("clone", url, *([device.directory] if "--workdir" in sys.argv else ["--bare"]))
selector = ("--repository", "work")
buffers, rows, refusals, trace = {}, [], [], []
for step in range(100):
    device = generator.choice(devices)
    key, action = (device.name, generator.randrange(2)), generator.choice(["edit", "edit", "edit", "edit", "sync", "sync", "conflicts"])
    if action != "edit":
        device.run(*selector, action)
        trace.append(f"{device.name} {action}")
    elif key not in buffers:
        base = device.get_json(*selector, "ls", "t.csv")["files"][0]["operation_id"]
        buffers[key] = base, device.run(*selector, "cat", "t.csv").stdout.decode()
        trace.append(f"{key} read {base[:6]}")
    else:
        base, text = buffers.pop(key)
        row = f"{generator.getrandbits(40):x},{generator.getrandbits(30)}"
        line = json.dumps({"path": "t.csv", "text": f"{text}{row}\n", "base": base})
        result = device.run(*selector, "apply", stdin=line.encode(), expected=None)
        refusals.append(result.stderr) if result.returncode else rows.append(row)
        trace.append(f"{key} write {row} {result.returncode}")
for device in [*devices, *devices, creator]:
    device.run(*selector, "sync")
is_correct = not refusals
for device in [creator, *devices]:
    device.run(*selector, "conflicts")
    paths = [file["path"] for file in device.get_json(*selector, "ls")["files"]]
    texts = [device.run(*selector, "cat", path).stdout.decode() for path in paths]
    missing = [row for row in rows if not any(row in text for text in texts)]
    duplicated = [row for row in rows if any(text.count(row) > 1 for text in texts)]
    if missing or duplicated or len(paths) > 1:
        is_correct = False
        print(device.name, paths, "missing", missing, "duplicated", duplicated)
        print(device.run(*selector, "conflicts").stdout.decode()[:400])
if not is_correct and "--trace" in sys.argv:
    print("\n".join(trace))
print("seed", seed, "rows", len(rows), "refusals", len(refusals), refusals[:1])
sys.exit(0 if is_correct else 1)
