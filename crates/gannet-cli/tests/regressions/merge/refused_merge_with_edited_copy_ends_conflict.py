# Bug: merge-16
"""`resolve --merge` with an edited conflict copy exits 1 and advises `--prefer`, but the conflict is gone by then.

--control: the copy is not edited.
"""

from survey import *

BASE = b"tag,colony,stage\nbase-1,north,egg\nbase-2,south,empty\n"


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("counts.csv", BASE))
    alice.write("counts.csv", BASE.replace(b"egg", b"chick"))
    bob.write("counts.csv", BASE.replace(b"egg", b"failed") + b"bob-1,wset,egg\n")
    sync_devices(alice, bob, alice)
    if not IS_CONTROL:
        copy = list_conflicts(alice)[0]["copies"][0]
        alice.write(copy, (alice.directory / copy).read_bytes().replace(b"wset", b"west"))
    print("resolve --merge:", format_output(alice.run("resolve", "counts.csv", "--merge", expected=(1,))))
    print(
        "resolve --merge --prefer alice:", format_output(alice.run("resolve", "counts.csv", "--merge", "--prefer", "alice", expected=None))
    )
    sync_devices(alice, bob)
    content = (bob.directory / "counts.csv").read_bytes()
    print("expected on bob: counts.csv with his record bob-1")
    print("got on bob:", content, list_files(bob), "conflicts:", len(list_conflicts(bob)))
    return b"bob-1" in content


run_main(main)
