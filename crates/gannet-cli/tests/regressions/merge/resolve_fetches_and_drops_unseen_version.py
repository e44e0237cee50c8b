# Bug: store4-2
# Variants: --text
"""`resolve` fetches a pending version from the relay and supersedes it in the same run, so rows that nobody saw leave every device (WD-12).

Bob syncs after Carol has pushed her operation and before she has uploaded its content. Her rows contradict nothing, and no file
shows them to Bob. He resolves a real conflict with Alice, or with --text one with Carol alone in a file that is not merged.
With --control Carol has not uploaded the content.
"""

import random

from survey import *

HAS_COPY = "--text" not in sys.argv
PATH = "nests.csv" if HAS_COPY else "nests.txt"


def format_rows(prefix):
    return "".join(f"{prefix}{index},new,{random.Random(f'{prefix}{index}').randbytes(100).hex()}\n" for index in range(60)).encode()


def edit_file(device, prefix, stage=b"new"):
    device.write(PATH, (device.directory / PATH).read_bytes().replace(b"nest1,new", b"nest1," + stage) + format_rows(prefix))


def list_files_with_carols_rows(device):
    return [name for name in list_files(device) if b"carol59," in (device.directory / name).read_bytes()]


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], lambda device: device.write(PATH, b"tag,stage,note\n" + format_rows("nest")))
    if HAS_COPY:
        edit_file(alice, "alice", b"eggs")
    edit_file(bob, "bob", b"chicks")
    sync_devices(alice, bob)
    edit_file(carol, "carol")
    carol.run("sync", "--no-content")
    bob.run("sync", expected=(3,))
    if not IS_CONTROL:
        carol.run("sync")
    require(not list_files_with_carols_rows(bob), "Bob already has Carol's rows")
    copies = [name for name in list_files(bob) if name != PATH]
    require(len(copies) == HAS_COPY, f"Bob has the conflict copies {copies}")
    print(format_output(bob.run("resolve", PATH, *(["--keep", copies[0]] if HAS_COPY else []), expected=None)))
    for device in [bob, carol, bob, carol]:
        device.run("sync", expected=(0, 3))
    names = list_files_with_carols_rows(carol)
    print(f"Carol's files with her rows: {names}; verdict: {carol.get_json('status')['verdict']}")
    return bool(names)


run_main(main)
