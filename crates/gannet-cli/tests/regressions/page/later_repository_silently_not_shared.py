# Bug: page-16
# Variants: --removed
# Requires: chromium
"""A linked tablet does not get a later repository on a second relay, and the page promises it without a condition.

--removed uses "Remove from this repository" first, after which the tablet gets no later repository. The dialog omits that.
--control uses one relay and no removal.
"""

from page_driver import *

root, relay, laptop, tablet = create_devices("laptop", "tablet")
for name in ("birds", "nests"):
    laptop.create_repository(name, relay)
laptop.link_device(tablet)
laptop.start_daemon()
browser, question = Browser(laptop, repository="birds", screen="members"), ""
if has_option("--removed") and not IS_CONTROL:
    browser.activate_control("Remove from this repository: Alice (tablet)")
    question = browser.confirm_dialog()
    browser.wait_for_action()
kill_process(laptop.daemon)
laptop.create_repository("seals", relay if IS_CONTROL or has_option("--removed") else Relay(root, "second"))
for device in (laptop, laptop, tablet):
    device.sync_all(expected=None)
tablet.run_command("discover", "--into", tablet.root, expected=None)
has_arrived = (tablet.root / "seals").exists()
if has_arrived or has_option("--removed"):
    report_result(has_arrived or "later" in question, "seals arrives, or the dialog names later repositories", f"{has_arrived}, {question}")

laptop.page_url = None
laptop.start_daemon()
wait_for_value(lambda: laptop.count_events("synced") and laptop.run_command("status-page", expected=None).returncode == 0, "the daemon")
browser.open_screen("seals", screen="members")
text = browser.evaluate_script("document.querySelector('main').innerText")
report_result(re.search(r"tablet\)\s[^\n]*relay", text), "seals arrives, or the tablet's row says that it needs the relay", text)
