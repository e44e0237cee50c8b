# Bug: operator9-2
"""RE-1: a relay whose stdout and stderr are on a full disk exits instead of serving.

--control sends both to /dev/null.
"""

from relay_driver import *

root = set_up()
relay = Relay(root)
_, (author,) = create_team(root, relay.url, ["author"])
relay.stop()
command = [BINARY, "relay", "--data", relay.data, "--identity", relay.identity, "--listen", f"127.0.0.1:{relay.port}"]
with open("/dev/null" if IS_CONTROL else "/dev/full", "wb") as output:
    process = subprocess.Popen(command, stdout=output, stderr=output)
processes.append(process)
author.write_file("survey.txt", b"work")
sync = author.spawn("sync", "--wait", "--timeout", 90)
wait_until(lambda: process.poll() is not None or sync.poll() is not None, 100)
actual = (process.poll(), sync.poll())
report_result(actual == (None, 0), "the exit statuses of the relay and of `sync`: (None, 0)", actual)
