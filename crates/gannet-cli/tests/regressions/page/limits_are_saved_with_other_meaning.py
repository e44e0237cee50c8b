# Bug: page-5
# Variants: --upload-limit
# Requires: chromium
"""The limit fields drop commas, units and letters: `1,5` is saved as 15 MB, and `abc` removes the budget.

--upload-limit types into that field. --control types plain numbers.
"""

from page_driver import *

NO_MEANING = -1
field, unit_bytes = ("upload_limit", 1000) if has_option("--upload-limit") else ("daily_budget", 1_000_000)
previous_bytes = 7 * unit_bytes
meanings = {
    "1,5": 1.5 * unit_bytes,
    "0,5": 0.5 * unit_bytes,
    "500 B": 500,
    "2 GB": 2e9,
    "8 Mb": 1e6,
    "abc": NO_MEANING,
    "1,500": NO_MEANING,
}
if IS_CONTROL:
    meanings = {"1.5": 1.5 * unit_bytes, "20": 20 * unit_bytes}
root, relay, alice = create_devices("alice")
alice.create_repository("birds", relay)
alice.start_daemon()
browser, errors = Browser(alice), {}
for text, expected in meanings.items():
    alice.run_command("-C", "birds", "remote", "set", alice.get_remote_name("birds"), f"--{field.replace('_', '-')}", previous_bytes)
    browser.open_screen("birds", screen="settings")
    browser.fill_field(field, text)
    browser.press_enter()
    message = browser.wait_for_script(f"{MESSAGE} || document.querySelector('[name={field}]').validationMessage")
    actual = alice.get_json("-C", "birds", "remote", "list")["remotes"][0][field]
    is_saved = message.startswith("Saved")
    if actual != (expected if is_saved or IS_CONTROL else previous_bytes):
        errors[text] = (actual, message)
report_result(not errors, "each text is saved with its meaning, or refused", errors)
