# Bug: faults3-1
# Variants: --keep
"""`resolve` supersedes a version whose content has not arrived, so rows that nobody saw leave every device (WD-12, MG-1).

Carol's operation reaches Bob before its content. Her rows contradict nothing, and no conflict copy shows them. Bob runs
`resolve`, as `conflicts` advises. With --keep he resolves a real conflict with Alice. With --control he deletes Alice's
copy instead, which docs/files.md calls "the same", and Carol's rows stay.
"""

import random

from survey import *

PATH, HAS_COPY = "nests.csv", "--keep" in sys.argv or IS_CONTROL


def format_rows(prefix):
    return "".join(f"{prefix}{index},new,{random.Random(f'{prefix}{index}').randbytes(100).hex()}\n" for index in range(60)).encode()


def edit_file(device, prefix, stage=b"new"):
    device.write(PATH, (device.directory / PATH).read_bytes().replace(b"nest1,new", b"nest1," + stage) + format_rows(prefix))


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], lambda device: device.write(PATH, b"tag,stage,note\n" + format_rows("nest")))
    edit_file(alice, "alice", b"eggs" if HAS_COPY else b"new")
    edit_file(bob, "bob", b"chicks" if HAS_COPY else b"new")
    sync_devices(alice, bob)
    edit_file(carol, "carol")
    carol.run("sync", "--no-content")
    bob.run("sync", expected=(3,))
    copies = [name for name in list_files(bob) if name != PATH]
    require(len(copies) == HAS_COPY, f"Bob has the conflict copies {copies}")
    if IS_CONTROL:
        (bob.directory / copies[0]).unlink()
    else:
        print(format_output(bob.run("resolve", PATH, *(["--keep", copies[0]] if HAS_COPY else []), expected=None)))
    for device in [bob, carol, bob, carol]:
        device.run("sync", expected=(0, 3))
    names = [name for name in list_files(carol) if b"carol59," in (carol.directory / name).read_bytes()]
    print(f"Carol's files with her rows: {names}; verdict: {carol.get_json('status')['verdict']}")
    return bool(names)


run_main(main)
