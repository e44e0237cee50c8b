# Bug: files2b-4
# Variants: --unreadable-rules --unlistable --unlistable-and-renamed
# Requires: setpriv
"""WD-1: a move onto a drive that counts as not mounted deletes the file on the other devices, where its new name does not arrive.

With --unreadable-rules the target directory has an unreadable .gannetignore, and with --unlistable it has mode 0300.
--unlistable-and-renamed also changes the file's name.
--control deletes the file, which must reach the other device.
"""

from mount_driver import *

WITHOUT_OVERRIDES = ("setpriv", "--bounding-set", "-dac_override,-dac_read_search")
root = create_root(has_mounts=True)
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for path in ("notes.txt", "card/old.txt", "card/.gannetignore"):
    alice.write_file(path, f"# content of {path}")
sync_devices(alice, bob)
is_renamed = "--unlistable-and-renamed" in sys.argv
if is_renamed or "--unlistable" in sys.argv:
    (alice.directory / "card").chmod(0o300)
elif "--unreadable-rules" in sys.argv:
    (alice.directory / "card/.gannetignore").chmod(0)
else:
    mount_tmpfs(alice.directory / "card", 8)
if IS_CONTROL:
    (alice.directory / "notes.txt").unlink()
else:
    shutil.move(alice.directory / "notes.txt", alice.directory / "card" / ("may.txt" if is_renamed else "notes.txt"))
result = alice.run_command("sync", expected=None, prefix=WITHOUT_OVERRIDES)
require_condition("card" in result.text, f"the sync did not skip `card`: {result.text}")
sync_devices(bob)
has_file = b"# content of notes.txt" in bob.read_files().values()
report_result(has_file != IS_CONTROL, f"has_file={not IS_CONTROL}", f"{has_file=}, files {bob.list_files()}, sync: {result.text}")
