# Bug: review15-1
# Variants: --removed-part
# Requires: strace
"""A sync is killed while it updates only the main part of a shapefile and adds an optional part. The next one commits the main part's deletion.

With --removed-part, the update removes an optional part instead. --control lets the sync finish.
"""

from file_driver import *

root = create_root()
author, reader = create_team(root, Relay(root), ["author", "reader"])
for extension in ["shp", "shx", "dbf", "cpg"]:
    author.write_file(f"plots.{extension}", f"first {extension}")
sync_devices(author, reader)
author.write_file("plots.shp", "second shp")
if "--removed-part" in sys.argv:
    (author.directory / "plots.cpg").unlink()
else:
    author.write_file("plots.prj", "second prj")
sync_devices(author)
expected_files = author.read_files()
if not IS_CONTROL:
    # The first rename withdraws the main part, and the second adds or removes the optional one.
    injection = f"inject=renameat,renameat2:signal=KILL:when={3 if '--removed-part' in sys.argv else 2}"
    reader.run_command("sync", prefix=["strace", "-f", "-o", "/dev/null", f"-P{reader.directory}", "-e", injection], expected=(-9,))
    remaining = set(reader.list_files())
    require_condition(remaining == expected_files.keys() - {"plots.shp", "plots.prj"}, f"the kill left {remaining}")
sync_devices(reader, author, reader, expected=None)
actual = [(device.read_files() == expected_files, device.list_conflicts()) for device in [author, reader]]
report_result(actual == [(True, [])] * 2, "both devices have the update, and no conflict", actual)
