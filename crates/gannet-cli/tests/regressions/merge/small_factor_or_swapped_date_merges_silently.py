# Bug: merge3-11
# Variants: --dates
"""Alice converts a whole column from yards to meters, while Bob adds a record in yards. The file merges with no question.

--dates: she converts DD/MM/YYYY to MM/DD/YYYY. --control: she converts the yards to feet.
"""

from survey import *

if "--dates" in sys.argv and not IS_CONTROL:
    OLD_VALUES, BOB_VALUE = [f"{day:02}/01/2027" for day in range(5, 25)], "02/03/2027"
    NEW_VALUES = [f"01/{day:02}/2027" for day in range(5, 25)]
else:
    OLD_VALUES, BOB_VALUE = list(range(100, 300, 10)), 150
    NEW_VALUES = [round(value * (3 if IS_CONTROL else 0.9144), 2) for value in OLD_VALUES]


def write_records(device, values):
    device.write("nests.csv", ("tag,site,value\n" + "".join(f"N{index},north,{value}\n" for index, value in enumerate(values))).encode())


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: write_records(device, OLD_VALUES))
    write_records(alice, NEW_VALUES)
    write_records(bob, [*OLD_VALUES, BOB_VALUE])
    sync_devices(alice, bob, alice)
    print(f"expected: a question\ngot: {(bob.directory / 'nests.csv').read_text().split()[-3:]}\n{format_output(bob.run('conflicts'))}")
    return bool(list_conflicts(bob))


run_main(main)
