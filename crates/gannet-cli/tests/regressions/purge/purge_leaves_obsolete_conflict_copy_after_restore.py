# Bug: leave10-4
"""WD-11: a compacted home is restored, and an admin runs `purge --keep-current` on a file that is in conflict.

The former conflict copy stays "not updated" in every sync, and `leave` refuses. Several files are used, since the outcome
depends on the order of operation ids. --control: the home is not restored.
"""

from file_driver import *

PATHS = [f"map{index}.bin" for index in range(12)]

root = create_root()
author, holder = create_team(root, Relay(root), ["author", "holder"])
for path in PATHS:
    author.write_file(path, os.urandom(130_000))
sync_devices(author, holder)
holder.run_command("compact")
shutil.copytree(holder.home, root / "backup")
for path in PATHS:
    base = author.read_file(path)
    author.write_file(path, base[:5000] + os.urandom(3000) + base[8000:])
    holder.write_file(path, os.urandom(50_000))
sync_devices(author, holder, author)
if not IS_CONTROL:
    shutil.rmtree(holder.home)
    shutil.copytree(root / "backup", holder.home)
for path in PATHS:
    author.run_command("purge", path, "--keep-current")
sync_devices(author, holder, holder, holder)
holder.run_command("release", "approve", "--all")
sync_devices(holder, author, holder, holder)
problems = holder.get_status()[1]
report_result("not_updated" not in problems, "every file is updated", f"{problems}, file_count: {len(holder.list_files())}")
