# Bug: files7-6
"""BR-9: Bob receives 1,500 operations that each delete one of 3,000 files. With one unrelated new file, his sync takes about ten times the CPU time.

The reference is Carol's sync of the same deletions, before that file exists. --control leaves the new file out.
"""

import resource

from survey import *

FILE_COUNT, DELETION_COUNT, MAX_RATIO = 3000, 1500, 4


def create_files(device):
    for index in range(FILE_COUNT):
        device.write(f"photos/p{index:05}.txt", b"%05d" % index * 20)


def measure_sync_cpu_s(device):
    start_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    device.run("sync")
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_s


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], create_files)
    alice.run("apply", stdin=b"".join(b'{"path":"photos/p%05d.txt","delete":true}\n' % index for index in range(DELETION_COUNT)))
    alice.run("sync")
    reference_s = measure_sync_cpu_s(carol)
    if not IS_CONTROL:
        alice.write("notes.txt", b"notes")
    alice.run("sync")
    actual_s = measure_sync_cpu_s(bob)
    print(f"expected: at most {MAX_RATIO} times {reference_s:.2f} s of CPU time\ngot: {actual_s:.2f} s")
    return actual_s <= MAX_RATIO * reference_s


run_main(main)
