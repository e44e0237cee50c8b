# Bug: inputs-5
"""After N files were merged automatically, every later command takes time proportional to N squared.

The script compares `gannet ls` of one file with 500 and with 2,000 merged CSV files. With --control the edits are not concurrent.
"""

from database_driver import *

root, alice, bob = create_pair()
cpu_seconds = []
for indexes in (range(500), range(500, 2000)):
    for index in indexes:
        alice.write(f"plots/{index}.csv", f"id,count\n1,{index}\n2,2\n".encode())
    sync_devices(alice, bob)
    for device, row in ((alice, b"3,a\n"), (bob, b"4,b\n")):
        if IS_CONTROL:
            device.run("sync")
        for index in indexes:
            path = device.directory / f"plots/{index}.csv"
            path.write_bytes(path.read_bytes() + row)
        device.run("sync")
    require((bob.directory / "plots/0.csv").read_bytes().count(b"\n") == 5, "plots/0.csv lacks a row")
    cpu_seconds.append(measure_cpu_seconds(bob, "ls", "plots/0.csv"))
report_result(
    "4 times the files take under 1 s of CPU time, or at most 8 times as long",
    f"{cpu_seconds[0]:.2f} s with 500 files, {cpu_seconds[1]:.2f} s with 2,000",
    cpu_seconds[1] < max(1, 8 * cpu_seconds[0]),
)
