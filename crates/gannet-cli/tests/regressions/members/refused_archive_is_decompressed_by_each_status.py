# Bug: private9-4
"""Each `status` decompresses the whole of an unchanged archive that a commit refused, although the link is in its first line.

It compares CPU times with that of committing the archive without the link. --control: the second archive has no link either.
"""

import bz2
import resource

from membership import *


def measure_cpu_s(*arguments):
    start_s = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    alice.try_run(*arguments)
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_s


root = set_up()
_, _, alice = create_repository(root, Relay(root), {})
link = get_link(alice.get_json("invite", "create", "--name", "Ann"))
readings = bz2.compress(generate_bytes(1, 1 << 20).hex().encode()) * 24
alice.write("first.csv.bz2", readings)
commit_s = measure_cpu_s("commit")
alice.write("second.csv.bz2", bz2.compress(b"no link\n" if IS_CONTROL else f"{link}\n".encode()) + readings)
alice.try_run("commit")
status_s, limit_s = min(measure_cpu_s("status") for _ in range(2)), max(commit_s / 2, 0.5)
report_result(f"status takes under {limit_s:.2f} s of CPU time", f"{status_s:.2f} s", status_s < limit_s)
