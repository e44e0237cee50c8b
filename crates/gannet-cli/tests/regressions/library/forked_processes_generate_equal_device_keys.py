# Bug: clients2-8
# Requires: GANNET_WHEEL
"""A Python process opens one device, and then creates three more in workers of `multiprocessing` (start method fork).

Expected: three different device keys, or an error in each worker. It needs the wheel (GANNET_WHEEL).
--control: the parent opens no device before the fork.
"""

import multiprocessing

from network_driver import *

root = set_up()
gannet = import_bindings()


def create_device(name):
    try:
        (root / f"{name}.key").write_text(gannet.Device(str(root / name)).get_key())
    except gannet.GannetError as error:
        (root / f"{name}.key").write_text(f"{name}: {error}")


if not IS_CONTROL:
    create_device("parent")
names = [f"buoy{index}" for index in range(3)]
for name in names:
    worker = multiprocessing.get_context("fork").Process(target=create_device, args=(name,))
    worker.start()
    worker.join(15)
    worker.kill()
keys = [read_file(root / f"{name}.key") for name in names]
require(all(keys), "a worker did not finish")
report_result("3 different keys", [key[:16].decode() for key in keys], len(set(keys)) == len(names))
