# Bug: inputs-8
"""A database whose name has 248 to 255 bytes is never committed, and the conflict copy of one with 226 bytes or more is
never checked out, although the limit is 255 bytes (LM-1, WD-12). With --control the names have 200 bytes.
"""

from database_driver import *

root, alice, bob = create_pair()
renamed, edited = (letter * ((200 if IS_CONTROL else length) - 3) + ".db" for letter, length in (("r", 248), ("e", 230)))
execute_script(alice.directory / edited, "CREATE TABLE notes(note)")
sync_devices(alice, bob)
for device in (alice, bob):
    execute_script(device.directory / edited, f"INSERT INTO notes VALUES ('{device.root.name}')")
shutil.copy(alice.directory / edited, alice.directory / renamed)
sync_devices(alice, bob)
actual = (alice.run("sync", expected=None).returncode, (bob.directory / renamed).exists(), len(list(bob.directory.glob("*.conflict-*"))))
report_result("(sync status, renamed file arrived, conflict copies) = (0, True, 1)", actual, actual == (0, True, 1))
