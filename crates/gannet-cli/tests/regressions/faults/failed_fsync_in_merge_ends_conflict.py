# Bug: files9-8
# Requires: cc
"""One fsync of an edited conflict copy fails during `resolve --merge`. The conflict is then over, with nothing merged (WD-14, MG-3).

The repeated command says "has no conflict", the verdict is `safe`, and the colleague's edit is only in a stray file.
With --control, no fsync fails.
"""

import random

from power_disk import IS_CONTROL, build_fault_library, compare_values, create_team, driver, read_files, run_main, set_up


def edit_line(path, number):
    path.write_bytes(path.read_bytes().replace(b"line %d " % number, b"edited %d " % number))


def main():
    root, rng = set_up(), random.Random(1)
    library_path = build_fault_library(root)
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    author.write("notes.txt", "".join(f"line {number} {rng.randbytes(8).hex()}\n" for number in range(100)).encode())
    author.run("sync")
    colleague.run("sync")
    for device, number in ((colleague, 5), (author, 50)):
        edit_line(device.directory / "notes.txt", number)
        device.run("sync")
    copy_path = next(author.directory.glob("notes.conflict-*"))
    edit_line(copy_path, 90)
    if not IS_CONTROL:
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={copy_path}", "FAULT_SYNC_ONLY=1", "FAULT_KIND=eio", "FAULT_INDEX=0"]
        print(author.run("resolve", "notes.txt", "--merge", prefix=["env", *fault], expected=(1,)).stderr.decode())
    result = author.run("resolve", "notes.txt", "--merge", expected=None)
    author.run("sync")
    print(f"resolve exited {result.returncode}: {result.stderr.decode()}verdict: {author.get_json('status')['verdict']}")
    actual = {name: content.count(b"edited") for name, content in read_files(author).items()}
    return compare_values("edits in each file", {"notes.txt": 3}, actual)


run_main(main)
