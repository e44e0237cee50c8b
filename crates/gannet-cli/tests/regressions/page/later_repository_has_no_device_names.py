# Bug: page-14
"""In a repository that is created after a link, both devices are "Alice", so a stolen one cannot be told from the other.

--control reads the members of the repository that had both devices when they were named.
"""

from page_driver import *

root, relay, laptop, tablet = create_devices("laptop", "tablet")
laptop.create_repository("birds", relay)
laptop.run_command("device", "name", "laptop")
laptop.link_device(tablet)
laptop.start_daemon()
laptop.query_page(
    "create",
    "POST",
    directory=laptop.root / "seals",
    creates_directory="true",
    relay_address=relay.url,
    member_name="Alice",
    device_name="laptop",
)
laptop.sync_all()
wait_for_value(lambda: laptop.get_role("seals", tablet), "the tablet's grant")
members = laptop.query_page("members", repository=laptop.get_repository_id("birds" if IS_CONTROL else "seals"))["members"]
names = sorted(member["device_name"] for member in members)
report_result(names == ["laptop", "tablet"], ["laptop", "tablet"], names)
