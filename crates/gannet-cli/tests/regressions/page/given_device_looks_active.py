# Bug: page-13
"""A tablet that is switched off is shown as joined and active when its laptop creates a repository.

--control reads the members of the repository that the tablet joined itself.
"""

from page_driver import *

root, relay, laptop, tablet = create_devices("laptop", "tablet")
laptop.create_repository("birds", relay)
laptop.link_device(tablet)
stop_time_s = int(time.time())
wait_for_value(lambda: int(time.time()) > stop_time_s, "the next second")
laptop.create_repository("seals", relay)
laptop.sync_all()
laptop.start_daemon()
members = laptop.query_page("members", repository=laptop.get_repository_id("birds" if IS_CONTROL else "seals"))["members"]
member = next(member for member in members if member["key"] == tablet.key)
report_result(all((member[name] or 0) <= stop_time_s for name in ("joined_at", "active_at")), f"no time after {stop_time_s}", member)
