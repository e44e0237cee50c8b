# Bug: clients-19
"""ST-1, ST-2: when the only relay refuses content for its quota, `status` says `pending` and lists no `remote_refused`.

--control has a sufficient quota.
"""

from network_driver import *

root = set_up()
relay = Relay(root, "relay", "--repository-quota", "100MB" if IS_CONTROL else "1MB")
_, (laptop,) = create_team(root, relay.url, ["laptop"])
laptop.write_file("photo.jpg", os.urandom(3_000_000))
exit_statuses = [laptop.run("sync", expected=None).returncode for _ in range(3)]
verdict, kinds = laptop.get_verdict()
report_result(
    "`safe`, or `needs_attention` with `remote_refused`",
    f"exit statuses {exit_statuses}, then {verdict} with {kinds}",
    verdict != "pending",
)
