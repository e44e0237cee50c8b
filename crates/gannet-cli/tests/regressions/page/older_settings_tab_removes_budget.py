# Bug: page-6
# Requires: chromium
"""Saving only an upload limit removes the budget that was set, for another repository on that relay, after the tab opened.

--control sets the budget before the tab opens.
"""

from page_driver import *

root, relay, alice = create_devices("alice")
for name in ("birds", "seals"):
    alice.create_repository(name, relay)
alice.start_daemon()
alice.wait_until_safe()
browser = Browser(alice, repository="birds", screen="settings")
# The tab cannot refresh its fields, as when the save follows the other change at once.
browser.evaluate_script(
    "{ const send = fetch; window.fetch = (url, options) => url.startsWith('remotes?') ? new Promise(() => {}) : send(url, options) }"
)
alice.run_command("-C", "seals", "remote", "set", alice.get_remote_name("seals"), "--daily-budget", "20MB")
if IS_CONTROL:
    browser.open_screen("birds", screen="settings")
browser.fill_field("upload_limit", "50")
browser.press_enter()
message = browser.wait_for_script(MESSAGE)
budget = alice.get_json("-C", "seals", "remote", "list")["remotes"][0]["daily_budget"]
report_result(budget == 20_000_000, "a budget of 20000000", f"{budget}, after {message!r}")
