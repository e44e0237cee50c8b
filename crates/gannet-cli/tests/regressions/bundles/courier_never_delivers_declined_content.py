# Bug: operator-9
# Variants: --member
"""SI-3, BR-6, ST-5: a courier that reaches two remotes at once gives one the operations and never the content.

Every sync exits 0. The camp's link has a round trip of 20 ms. --member uses a member instead of a courier.
--control syncs with the relay first and with the camp afterwards.
"""

import os
import sys
import time
import urllib.parse

from relay_driver import *

root = set_up()
relay = Relay(root)
url, (office, camp) = create_team(root, relay.url, ["office", "camp"])
repository_id, courier = get_repository_id(url), Device(root, "courier")
if "--member" in sys.argv:
    office.run("member", "add", courier.key)
    office.run("sync")
    camp.run("sync")
else:
    camp.run("courier", "add", courier.key)
camp.run("remote", "remove", camp.get_json("remote", "list")["remotes"][0]["name"])
camp_url = camp.start_server()[1]
camp_port = urllib.parse.urlsplit(camp_url).port
camp_url = camp_url.replace(f":{camp_port}", f":{start_delay_proxy(camp_port, 0.02)}")
courier.run("clone", "--bare", build_repository_url(camp_url, repository_id))
courier.run("remote", "add", url, "--name", "relay", "--repository", repository_id)
courier.run("sync", "--all")

for index in range(3):
    office.write_file(f"map-{index}.tif", os.urandom(2_000_000))
office.run("sync")
if IS_CONTROL:
    courier.run("sync", "relay", "--repository", repository_id)
exit_statuses = []
for _ in range(10):
    exit_statuses.append(courier.run("sync", "--all", expected=None).returncode)
    time.sleep(0.5)

intact_count = sum(camp.run("cat", f"map-{index}.tif", expected=None).stdout == office.read_file(f"map-{index}.tif") for index in range(3))
report_result(
    intact_count == 3,
    "the camp has the 3 files after 10 syncs of the courier",
    f"{intact_count} files, files_pending={camp.get_json('status')['files_pending']}; "
    f"the syncs exit {exit_statuses}; the courier's status is "
    f"{courier.get_json('status', '--repository', repository_id)['verdict']}",
)
