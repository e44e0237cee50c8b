# Bug: network7-4
"""With `pin '*.shp'`, one .dbf file without a .shp makes the daemon examine every file for each received change.

It compares the CPU time for 10 changes of daemons that start before and after that file arrives.
--control adds a .csv file instead.
"""

from network_driver import *

FILE_COUNT, CHANGE_COUNT = 20_000, 10
root = set_up()
relay = Relay(root)
_, (office, laptop) = create_team(root, relay.url, ["office", "laptop"])
laptop.run("pin", "*.shp")
generator = random.Random(1)
for index in range(FILE_COUNT):
    office.write_file(f"day{index // 200}/photo{index}.jpg", generator.randbytes(4200))


def deliver_file(daemon, name):
    start_time = time.monotonic()
    office.write_file(name, name.encode())
    office.run("sync")
    require(wait_until(lambda: laptop.read_file(name), 60), f"{name} did not arrive")
    require(daemon.wait_for_event("complete", 60, start_time), f"no `complete` followed {name}")


def measure_cpu_time(prefix):
    office.run("sync")
    laptop.run("sync")
    daemon = Daemon(laptop, "--no-discovery")
    require(daemon.wait_for_event("complete", 60), "the daemon did not connect")
    deliver_file(daemon, f"{prefix}.txt")
    initial_cpu_s = daemon.get_usage()["cpu_s"]
    for index in range(CHANGE_COUNT):
        deliver_file(daemon, f"{prefix}{index}.txt")
    cpu_s = daemon.get_usage()["cpu_s"] - initial_cpu_s
    daemon.stop()
    return round(cpu_s, 2)


before_s = measure_cpu_time("before")
office.write_file("table.csv" if IS_CONTROL else "table.dbf", generator.randbytes(50_000))
after_s = measure_cpu_time("after")
report_result(f"about {before_s} s of CPU time", f"{after_s} s instead of {before_s} s", after_s < 2.5 * before_s + 0.2)
