# Bug: files8-2
# Variants: --superseded
"""WD-6: Bob's postponed update of site/.gannetignore is applied, and he then removes its rule. The file that it ignored is sent.

--superseded: Alice removes the rule before the update is applied. --control: the update is not postponed.
"""

from survey import *


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("site/.gannetignore", b"*.log\n"))
    if not IS_CONTROL:
        bob.write("site/debug.log", b"log")
    alice.write("site/.gannetignore", b"*.draft\n")
    alice.write("tools/.gannetignore", b"*.pyc\n")
    sync_devices(alice, bob)
    bob.write("site/report.draft", b"report")
    (bob.directory / "site/debug.log").unlink(missing_ok=True)
    editor = alice if "--superseded" in sys.argv else bob
    sync_devices(editor)
    require((editor.directory / "site/.gannetignore").read_bytes() == b"*.draft\n", "the update was not applied")
    editor.write("site/.gannetignore", b"*.tmp\n")
    if editor is alice:
        (bob.directory / "site/report.draft").unlink()
    sync_devices(editor, bob)
    bob.write("site/report.draft", b"report")
    sync_devices(bob, alice)
    print("expected: Alice has site/report.draft\ngot:", list_files(alice))
    return alice.has_content(b"report")


run_main(main)
