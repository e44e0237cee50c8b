# Bug: power6-13
# Requires: cc
# Variants: --sync --edit
"""`resolve --merge` of a conflict whose copy was edited is killed. The conflict is then over, with nothing merged (WD-14, MG-3).

The repeated command says "has no conflict", the verdict is `safe`, and the colleague's edit is only in a stray file.
The script kills the command at each of its fsyncs in turn. With --sync, both devices sync before it is repeated,
if it has saved an operation. With --edit, the copy is edited again before the next command. With --control, it is not killed.
"""

import itertools
import random
import sys

from power_disk import IS_CONTROL, build_fault_library, create_team, driver, run_main, set_up


def edit_line(path, number):
    path.write_bytes(path.read_bytes().replace(b"line %d " % number, b"edited %d " % number))


def main():
    root = set_up()
    library_path = build_fault_library(root)
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    for index in itertools.count():
        name, rng = f"notes{index}.txt", random.Random(index)
        author.write(name, "".join(f"line {number} {rng.randbytes(8).hex()}\n" for number in range(100)).encode())
        author.run("sync")
        colleague.run("sync")
        for device, number in ((colleague, 5), (author, 50)):
            edit_line(device.directory / name, number)
            device.run("sync")
        edit_line(next(author.directory.glob(f"notes{index}.conflict-*")), 90)
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={author.root}/", "FAULT_SYNC_ONLY=1", "FAULT_KIND=kill", f"FAULT_INDEX={index}"]
        history = author.get_json("log")
        interrupted = author.run("resolve", name, "--merge", prefix=[] if IS_CONTROL else ["env", *fault], expected=None)
        expected_count = 3
        if "--edit" in sys.argv:
            for copy_path in author.directory.glob(f"notes{index}.conflict-*"):
                edit_line(copy_path, 70)
                expected_count = 4
        # If the command has saved nothing, a sync commits the edited copy as an ordinary file, as documented.
        if "--sync" in sys.argv and author.get_json("log") != history:
            author.run("sync")
            colleague.run("sync")
        repeated = author.run("resolve", name, "--merge", expected=None)
        author.run("sync")
        edit_count = (author.directory / name).read_bytes().count(b"edited")
        copies = list(author.directory.glob(f"notes{index}.conflict-*"))
        if edit_count != expected_count or copies:
            print(
                f"kill at fsync {index}: expected {expected_count} edits in {name} and no copy, got {edit_count} and {copies}; {repeated.stderr.decode()}"
            )
            return False
        if interrupted.returncode == 0:
            return True


run_main(main)
