# Bug: page2-6
# Variants: --history
# Requires: chromium
"""A file is deleted, and its directory the next day. Restoring the directory brings that file back too.

The set-up edits another file in between. --history uses the history's control. --control deletes all in two consecutive commits.
"""

from page_driver import *

root, relay, alice = create_devices("alice")
alice.create_repository("birds", relay)
for name in ("wrong", "north", "south"):
    alice.write_file(f"birds/plots/{name}.txt", name)
alice.sync_all()
(alice.root / "birds/plots/wrong.txt").unlink()
alice.sync_all()
if not IS_CONTROL:
    alice.write_file("birds/plots/north.txt", "north, counted again")
    alice.sync_all()
expected = sorted(os.listdir(alice.root / "birds/plots") + ["wrong.txt"] * IS_CONTROL)
shutil.rmtree(alice.root / "birds/plots")
alice.sync_all()
alice.start_daemon()
if has_option("--history"):
    browser = Browser(alice, repository="birds", screen="history")
    browser.focus_element("[...document.querySelectorAll('button')].find((button) => button.textContent === 'Restore deleted files')")
    browser.press_enter()
else:
    browser = Browser(alice, repository="birds", screen="files", deleted="true")
    browser.activate_control("Restore deleted files: plots")
browser.confirm_dialog()
message = browser.wait_for_action()
names = sorted(os.listdir(alice.root / "birds/plots"))
report_result(names == expected, expected, f"{names} {message}")
