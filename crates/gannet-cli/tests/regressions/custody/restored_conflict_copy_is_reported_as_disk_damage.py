# Bug: leave10-2
# Variants: --relay-loses-data
"""CU-5: the first sync after a restore of a compacted home does not fetch the missing blocks of a conflict copy.

The next sync marks that version as damaged. If it is offline, `status` reports a loss to disk damage, and `verify` exits with 1.
--relay-loses-data: the relay is then emptied, and cannot be refilled with the copy. --control: two syncs follow the restore.
"""

import random

from file_driver import *

root, rng = create_root(), random.Random(1)
relay = Relay(root)
author, holder, reader = create_team(root, relay, ["author", "holder", "reader"])
base = rng.randbytes(130_000)
author.write_file("map.bin", base)
sync_devices(author, holder)
holder.run_command("compact")
shutil.copytree(holder.home, root / "backup")
edited = base[:5000] + rng.randbytes(3000) + base[8000:]
author.write_file("map.bin", edited)
holder.write_file("map.bin", rng.randbytes(50_000))
sync_devices(author, holder)
require_condition(holder.list_conflicts() and edited in holder.read_files().values(), "the holder has no conflict copy")
shutil.rmtree(holder.home)
shutil.copytree(root / "backup", holder.home)
sync_devices(*[holder] * (2 if IS_CONTROL else 1))
kill_process(relay.process)
if "--relay-loses-data" in sys.argv:
    shutil.rmtree(relay.data)
    relay.start_process()
    sync_devices(holder, holder, holder, reader, reader, expected=None)
    has_copy = edited in reader.read_files().values()
    report_result(has_copy, "the reader gets the conflict copy from the refilled relay", f"has_copy: {has_copy}")
holder.run_command("sync", expected=(3,))
problems, exit_status = holder.get_status()[1], holder.run_command("verify", expected=None).returncode
report_result("lost" not in problems and exit_status == 0, "no loss, and verify exits with 0", f"{problems}, verify: {exit_status}")
