# Bug: faults8-5
# Variants: --edit
"""After a `resolve --merge` that failed with an edited copy, deleting that copy brings it back under another name (WD-14, MG-3).

The merge fails because an application is writing the main file. The next command reopens the conflict, but the copy's
record keeps the superseded base. With --edit, the copy is edited again, and the repeated merge exits 0 without that edit.
With --control, the failing merge is left out.
"""

import random
import sys

from power_disk import IS_CONTROL, compare_values, create_team, driver, read_files, run_main, set_up


def edit_line(path, number):
    path.write_bytes(path.read_bytes().replace(b"line %d " % number, b"edited %d " % number))


def main():
    root, rng = set_up(), random.Random(1)
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    author.write("notes.txt", "".join(f"line {number} {rng.randbytes(8).hex()}\n" for number in range(100)).encode())
    author.run("sync")
    colleague.run("sync")
    for device, number in ((colleague, 5), (author, 50)):
        edit_line(device.directory / "notes.txt", number)
        device.run("sync")
    path = author.directory / "notes.txt"
    edit_line(next(author.directory.glob("notes.conflict-*")), 90)
    content = path.read_bytes()
    with open(path, "wb") as file:
        if not IS_CONTROL:
            author.run("resolve", "notes.txt", "--merge", expected=(1, 3))
        file.write(content)
    copy_path = next(author.directory.glob("notes.conflict-*"))
    if "--edit" in sys.argv:
        edit_line(copy_path, 70)
        result = author.run("resolve", "notes.txt", "--merge", expected=None)
        print(f"resolve exited {result.returncode}: {result.stdout.decode()}{result.stderr.decode()}")
    else:
        copy_path.unlink()
    author.run("sync")
    actual = {name: content.count(b"edited") for name, content in read_files(author).items()}
    return compare_values("edits in each file", {"notes.txt": 4 if "--edit" in sys.argv else 1}, actual)


run_main(main)
