"""Two devices insert, change, delete and move lines of 150 text files. A third has release 0.4.0.

Usage: text_lines_load.py SEED.
For each file that merges, the checker requires each surviving unique line once, no removed line, and equal lines on both releases.
"""

import collections
import pathlib
import random
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from survey import *

# isort: split
import driver

rng, REPEATED = random.Random(int(sys.argv[1])), ["", "---", "Weather: dry"]


def create_line():
    return rng.choice(REPEATED) if rng.random() < 0.25 else f"line {rng.randbytes(4).hex()}"


def write_lines(device, path, lines, ending="\n"):
    device.write(path, "".join(line + ending for line in lines).encode())


def create_files(device):
    device.write(".gannetmerge", b"*.md\n")
    for path, lines in bases.items():
        write_lines(device, path, lines)


bases = {f"f{index}.md": [create_line() for _ in range(rng.choice([6, 20]))] for index in range(150)}
alice, bob = start_team(["alice", "bob"], create_files)
sides = collections.defaultdict(list)
for device in (alice, bob):
    for path, base in bases.items():
        lines = list(base)
        for _ in range(rng.randint(1, 2)):
            index, action = rng.randrange(len(lines)), rng.random()
            if action < 0.4:
                lines.insert(rng.choice([index, len(lines)]), create_line())
            elif action < 0.6:
                lines[index] = create_line()
            elif action < 0.75:
                del lines[index]
            else:
                block, lines[index : index + 2] = lines[index : index + 2], []
                target = rng.randint(0, len(lines))
                lines[target:target] = block
        sides[path].append(lines)
        write_lines(device, path, lines, rng.choice(["\n", "\n", "\r\n"]))
sync_devices(alice, bob, alice)
conflicts = {conflict["path"] for conflict in list_conflicts(alice)}
new_binary, driver.BINARY = driver.BINARY, driver.pathlib.Path(os.environ["GANNET_0_4_0"])
dave = Device(alice.root.parent, "dave")
old_binary, driver.BINARY = driver.BINARY, new_binary
alice.run("member", "add", dave.key)
alice.run("sync")
driver.BINARY = old_binary
dave.run("clone", alice.url, dave.directory)
old_conflicts, error_count = {conflict["path"] for conflict in list_conflicts(dave)}, 0
for path in bases.keys() - conflicts:
    base, (left, right), merged = set(bases[path]), map(set, sides[path]), (alice.directory / path).read_text().splitlines()
    expected = sorted(((left & right) | (left - base) | (right - base)) - set(REPEATED))
    is_equal = path in old_conflicts or merged == (dave.directory / path).read_text().splitlines()
    if sorted(line for line in merged if line not in REPEATED) != expected or not is_equal:
        error_count += 1
        print("WRONG", path, is_equal, bases[path], *sides[path], merged, sep="\n  ")
print("merged:", len(bases) - len(conflicts), "refused by 0.4.0:", len(old_conflicts), "errors:", error_count)
sys.exit(bool(error_count))
