# Bug: page-18
# Variants: --leave
# Requires: chromium
""" "Data used today" falls to 0 when the relay is removed.

--leave leaves the relay's last repository instead. --control does neither.
"""

from page_driver import *

root, relay, alice = create_devices("alice")
alice.create_repository("birds", relay)
alice.create_repository("notes", None)
alice.write_file("birds/photo.bin", generate_bytes(1, 2_000_000))
start_day = time.gmtime().tm_yday
alice.sync_all(expected=None)
alice.start_daemon()
parameters = {"repository": alice.get_repository_id("birds"), "name": alice.get_remote_name("birds")}
if not IS_CONTROL:
    alice.query_page("leave" if has_option("--leave") else "remove-remote", "POST", **parameters)
amount = re.search("Data used today: (.*)", Browser(alice).wait_for_text("Data used today"))[1]
report_result(amount.endswith("MB") or time.gmtime().tm_yday != start_day, "at least 2 MB", amount)
