# Bug: files5-1
# Variants: --root --recreated --replaced --replaced-and-edited --nested --move-out
"""WD-6: a colleague removes or moves a .gannetignore. The files that it ignores here stay private until their owner decides.

By default she deletes only that file, and the owner then deletes it too, which syncs the ignored file. With --move-out he
moves that file away instead. --root moves the root's files to a directory. --recreated renames the directory and writes
other rules under its old name in a later commit, and --replaced in the same one, in which --replaced-and-edited also edits the moved rules.
With --nested, the rules of a subdirectory stay and ignore the file too, so nothing waits.
--control edits the rules, which syncs the file at once.
"""

from mount_driver import *

prefix = "" if "--root" in sys.argv else "site/"
rules_path, private_path = prefix + ".gannetignore", prefix + "data/private.log"
is_nested = "--nested" in sys.argv and not IS_CONTROL
is_replaced = any(option in sys.argv for option in ("--recreated", "--replaced", "--replaced-and-edited"))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file(rules_path, "*.log\n")
alice.write_file(prefix + "notes.txt", "notes")
if is_nested:
    alice.write_file("site/data/.gannetignore", "private.*\n")
sync_devices(alice)
# Equal rules in another directory are no sign of a move.
alice.write_file("other/.gannetignore", "*.log\n")
sync_devices(alice, bob)
bob.write_file(private_path, "private")
sync_devices(bob)
if IS_CONTROL:
    alice.write_file(rules_path, "*.tmp\n")
elif "--root" in sys.argv:
    (alice.directory / "2025").mkdir()
    for name in (".gannetignore", "notes.txt"):
        (alice.directory / name).rename(alice.directory / "2025" / name)
elif is_replaced:
    (alice.directory / "site").rename(alice.directory / "site-4")
    if "--recreated" in sys.argv:
        sync_devices(alice, bob)
    if "--replaced-and-edited" in sys.argv:
        alice.write_file("site-4/.gannetignore", "*.log\n*.bak\n")
    alice.write_file(rules_path, "*.tmp\n")
else:
    (alice.directory / rules_path).unlink()
sync_devices(alice, bob, bob, alice)
is_held = not IS_CONTROL and not is_nested
is_moved_out = is_held and (is_replaced or "--move-out" in sys.argv)
actual = [private_path in alice.list_files(), private_path in bob.run_command("status", expected=None).text]
if is_moved_out:
    (bob.directory / private_path).rename(root / "private.log")
elif is_held:
    (bob.directory / rules_path).unlink(missing_ok=True)
sync_devices(bob, bob, alice)
actual += [private_path in alice.list_files(), bob.read_file(rules_path) == alice.read_file(rules_path), bob.get_status()]
expected = [IS_CONTROL, is_held, not is_moved_out and not is_nested, True, ("safe", [])]
report_result(actual == expected, expected, actual)
