# Bug: page-12
# Variants: --skipped
# Requires: chromium
"""Leave lists nothing although the directory was moved away and has a new file, which nobody else gets.

--skipped has a file whose name is not UTF-8 instead. --control has an ordinary file that is not sent.
"""

from page_driver import *

root, relay, alice = create_devices("alice")
alice.create_repository("birds", relay)
alice.write_file("birds/old.txt", "412 nests\n")
alice.sync_all()
if IS_CONTROL:
    kill_process(relay.process)
    alice.write_file("birds/new.txt", "9 chicks\n")
    kind = "not_held"
elif has_option("--skipped"):
    alice.write_file(os.fsdecode(b"birds/new\xff.txt"), "9 chicks\n")
    kind = "skipped"
else:
    (alice.root / "birds").rename(alice.root / "moved")
    alice.write_file("moved/new.txt", "9 chicks\n")
    kind = "working_directory_missing"
alice.start_daemon()
alice.wait_for_problem(kind)
browser = Browser(alice, repository="birds", screen="settings")
browser.activate_control("Leave")
question = browser.read_dialog()
report_result(re.search("(?i)nobody else|not sent|not synced|cannot (be )?check", question), "a warning of work that is not sent", question)
