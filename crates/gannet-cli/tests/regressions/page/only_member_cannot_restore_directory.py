# Bug: page2-3
# Variants: --files-only
# Requires: chromium
"""The only member deletes her directory. Leaving does not say that she loses all her files, and no control restores them.

--files-only deletes the files and keeps `.gannet`. --control deletes nothing, so there is no such warning.
"""

from page_driver import *

root, relay, alice = create_devices("alice")
alice.create_repository("birds", relay)
files = {f"birds/plot-{index}.dat": generate_bytes(index, 200 * index) for index in range(30)}
for path, content in files.items():
    alice.write_file(path, content)
alice.sync_all()
if has_option("--files-only") and not IS_CONTROL:
    for path in files:
        (alice.root / path).unlink()
elif not IS_CONTROL:
    shutil.rmtree(alice.root / "birds")
alice.start_daemon()
if not IS_CONTROL:
    alice.wait_for_problem("mass_deletion" if has_option("--files-only") else "working_directory_missing")
browser = Browser(alice, repository="birds", screen="settings")
text = browser.wait_for_text("Leave")
has_warning = re.search("you lose .*30 files", text) is not None
if IS_CONTROL or has_option("--files-only") or not has_warning:
    report_result(has_warning != IS_CONTROL, f"a warning about 30 files: {not IS_CONTROL}", text)
browser.activate_control("Restore the directory")
message = browser.wait_for_action()
is_restored = wait_until(lambda: all(alice.read_file(path) == content for path, content in files.items()), TIMEOUT_S)
alice.wait_until_safe()
report_result(is_restored, "all 30 files are back", f"{message} {alice.list_files()}")
