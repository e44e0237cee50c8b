# Bug: private9-9
# Variants: --distinct
"""A commit derives a key for each of millions of link-like lines in a small gzip file. They are equal, or with --distinct all differ.

It compares the CPU time with that for a sixteenth as many distinct lines. --control: the lines of the large file have another scheme.
"""

import gzip
import resource

from membership import *

SMALL_COUNT, LARGE_COUNT = 220_000, 3_520_000
BASE32_DIGITS = bytes.maketrans(b"0123456789", b"abcdefghij")


def measure_commit_cpu_s(path, scheme, numbers):
    lines = b"".join(b"%s://join/ae%030d%s\n" % (scheme, number, b"a" * 24) for number in numbers)
    alice.write(path, gzip.compress(lines.translate(BASE32_DIGITS), compresslevel=1))
    start_s = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    alice.run("commit")
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_s


root = set_up()
_, _, alice = create_repository(root, Relay(root), {})
limit_s = 7 * measure_commit_cpu_s("small.gz", b"gannet", range(SMALL_COUNT))
numbers = range(LARGE_COUNT) if "--distinct" in sys.argv else [0] * LARGE_COUNT
large_s = measure_commit_cpu_s("large.gz", b"puffin" if IS_CONTROL else b"gannet", numbers)
report_result(f"the commit takes under {limit_s:.2f} s of CPU time", f"{large_s:.2f} s", large_s < limit_s)
