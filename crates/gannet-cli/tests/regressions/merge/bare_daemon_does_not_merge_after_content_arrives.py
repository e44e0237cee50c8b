# Bug: clients2-12
"""A bare device and a colleague concurrently append 3,000 rows each to a CSV file. The bare device then runs a daemon.

Expected: `cat` prints both sets of rows within 10 s of `complete`. --control: the device has a working directory.
"""

from network_driver import *

ROW_COUNT = 3000
root = set_up()
relay = Relay(root)
url, (colleague,) = create_team(root, relay.url, ["colleague"])
base_text, selector = "name,value\nfirst,1\n", ("--repository", "work")
colleague.write_file("readings.csv", base_text.encode())
instrument = Device(root, "instrument")
colleague.run("member", "add", instrument.key)
colleague.run("sync")
instrument.run("clone", url, instrument.directory if IS_CONTROL else "--bare")
for device in (colleague, instrument):
    text = base_text + "".join(f"{device.name},{os.urandom(100).hex()}\n" for _ in range(ROW_COUNT))
    device.run(*selector, "apply", stdin=json.dumps({"path": "readings.csv", "text": text}).encode())
colleague.run("sync")
require(Daemon(instrument).wait_for_event("complete", 30), "the daemon did not complete")


def count_colleague_rows():
    return instrument.run(*selector, "cat", "readings.csv").stdout.count(b"colleague,")


row_count = wait_until(count_colleague_rows, 10, 0.3)
report_result(f"{ROW_COUNT} rows of the colleague", f"{row_count} rows", row_count == ROW_COUNT)
