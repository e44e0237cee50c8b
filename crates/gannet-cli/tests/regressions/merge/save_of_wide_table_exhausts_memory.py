# Bug: restore2-10
# Requires: prlimit
"""LM-1: the save of one received gzip file of 90 kB, a row of 10 million cells, aborts `sync` under a cap of 1.5 GB.

An unrelated note is not committed either. --control: the same values, one per line.
"""

import gzip

from survey import *

VALUE = b"1\n" if IS_CONTROL else b"1,"


def write_waveform(device, last_value):
    device.write("waveform.csv.gz", gzip.compress(VALUE * 10_000_000 + last_value + b"\n", 1))


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: write_waveform(device, b"1"))
    write_waveform(bob, b"2")
    sync_devices(bob, alice)
    alice.get_tree()
    write_waveform(alice, b"3")
    alice.write("note.txt", b"12 gannets\n")
    result = alice.run("sync", expected=None, prefix=("prlimit", "--core=0", f"--data={1500 << 20}"))
    print(format_output(result)[:100])
    bob.run("sync")
    return result.returncode == 0 and "note.txt" in list_files(bob)


run_main(main)
