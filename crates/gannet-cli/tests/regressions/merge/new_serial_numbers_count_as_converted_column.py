# Bug: merge4-3
"""Alice removes most records of a CSV file and appends records with the next serial numbers. Bob appends one record.

The merge is refused, since Alice "multiplied" the column by one factor.
--control: Alice removes no record.
"""

from survey import *


def encode_table(numbers):
    records = (f"{number},site-{chr(97 + number % 26)}{chr(97 + number // 26)}\n" for number in numbers)
    return ("number,site\n" + "".join(records)).encode()


def main():
    devices = alice, bob = start_team(["alice", "bob"], lambda device: device.write("tasks.csv", encode_table(range(1, 6))))
    alice.write("tasks.csv", encode_table(range(1 if IS_CONTROL else 5, 30)))
    bob.write("tasks.csv", encode_table([*range(1, 6), 100]))
    sync_devices(alice, bob, alice)
    reasons = [conflict["reason"] for device in devices for conflict in list_conflicts(device)]
    print(f"expected: no conflict\ngot: {reasons}")
    return not reasons


run_main(main)
