# Bug: core-14
"""A daemon finds a damaged block during an upload, and does not rebuild it from the intact working file.

--control leaves the bit flip out.
"""

from damage_driver import *

root = set_up()
relay = Relay(root)
_, (alice,) = create_team(root, relay.url, ["alice"])
alice.write("video.bin", os.urandom(3_000_000))
alice.run("commit")
if not IS_CONTROL:
    flip_bit(max(alice.home.glob("blocks/packs/*.pack"), key=os.path.getsize), 1_500_000)
relay.stop()
daemon = Daemon(alice)
time.sleep(3)
relay.start()
is_safe = wait_until(lambda: get_verdict(alice)[0] == "safe", 75)
report_result("the daemon rebuilds the block and uploads the file", f"status {get_verdict(alice)} after up to 75 s", is_safe)
