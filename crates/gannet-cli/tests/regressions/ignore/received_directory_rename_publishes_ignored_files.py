# Bug: files2b-3
# Variants: --deleted --nested
"""WD-6: a colleague renames a directory with a .gannetignore, and the ignored files that stay behind here are committed.

--deleted deletes the directory. With --nested the private file is inside an ignored directory.
--control has only a file that a built-in rule ignores, which must delay nothing.
"""

from mount_driver import *

path = "site/.DS_Store" if IS_CONTROL else "site/data/cache/a/b.txt" if "--nested" in sys.argv else "site/private.log"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/.gannetignore", "*.log\ncache/\n.DS_Store\n")
alice.write_file("site/notes.txt", "notes")
sync_devices(alice, bob)
bob.write_file(path, "private")
sync_devices(bob)
if "--deleted" in sys.argv:
    shutil.rmtree(alice.directory / "site")
else:
    (alice.directory / "site").rename(alice.directory / "site-4")
sync_devices(alice)
expected_files = alice.list_files()
sync_devices(bob, bob, alice)
is_reported = path in bob.run_command("status", expected=None).text
actual = [alice.list_files(), bob.read_file(path), is_reported]
(bob.directory / path).unlink()
if "--nested" in sys.argv and not IS_CONTROL:
    shutil.rmtree(bob.directory / "site/data")
sync_devices(bob, bob, alice)
actual += [alice.list_files(), bob.list_files(), bob.get_status()]
expected = [expected_files, b"private", not IS_CONTROL, expected_files, expected_files, ("safe", [])]
report_result(actual == expected, expected, actual)
