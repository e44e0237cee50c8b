# Bug: merge-21
"""Three users each add one record a day to a CSV file of 6,000 records, sort it by their own column, and sync.

The CPU time of one sync triples every day, although the file stays at 250 kB.
--control: nobody sorts.
"""

import random
import resource

from survey import *

DAY_COUNT, RECORD_COUNT = 12, 6000
# A sync fails the test above this multiple of the second day's CPU time, and above MIN_FAILING_CPU_S.
MAX_GROWTH_FACTOR, MIN_FAILING_CPU_S = 30, 5
rng = random.Random(1)


def create_record(tag):
    return [tag, *(str(rng.randrange(10**6)) for _ in range(5))]


def write_records(device, records):
    device.write("counts.csv", "".join(",".join(record) + "\n" for record in [["tag", *"abcde"], *records]).encode())


def measure_sync(device):
    get_cpu_s = lambda: sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    start_s = get_cpu_s()
    device.run("sync")
    return round(get_cpu_s() - start_s, 2)


def main():
    devices = start_team(
        ["alice", "bob", "carol"], lambda device: write_records(device, [create_record(f"base-{index}") for index in range(RECORD_COUNT)])
    )
    print("expected: a steady CPU time per sync, and no conflict")
    daily_cpu_s = []
    for day in range(1, DAY_COUNT + 1):
        for column, device in enumerate(devices, 1):
            records = [line.split(",") for line in (device.directory / "counts.csv").read_text().splitlines()[1:]]
            records.append(create_record(f"{device.root.name}-{day}"))
            write_records(device, records if IS_CONTROL else sorted(records, key=lambda record: record[column]))
        daily_cpu_s.append(max(map(measure_sync, devices)))
        conflicts = [conflict["reason"] for conflict in list_conflicts(devices[-1])]
        print(f"got on day {day}: {daily_cpu_s[-1]} s of CPU time, conflicts: {conflicts}", flush=True)
        if conflicts or day > 2 and daily_cpu_s[-1] > max(MIN_FAILING_CPU_S, MAX_GROWTH_FACTOR * daily_cpu_s[1]):
            return False
    return True


run_main(main)
