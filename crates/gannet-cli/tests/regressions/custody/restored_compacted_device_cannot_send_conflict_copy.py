# Bug: record9-4
"""CU-5, RE-12, WD-11: a compacted device whose home was restored cannot refill a relay with a conflict copy that is a delta.

It never fetches the delta again, and commits only plain files again, so the copy waits for content on a new member.
With --control, the home is not restored.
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
if not IS_CONTROL:
    shutil.rmtree(holder.home)
    shutil.copytree(root / "backup", holder.home)
sync_devices(holder, holder)

kill_process(relay.process)
shutil.rmtree(relay.data)
relay.start_process()
for _ in range(3):
    result = holder.run_command("sync", expected=None)
sync_devices(reader, reader, expected=None)
has_copy = edited in reader.read_files().values()
report_result(
    has_copy,
    "the reader gets the conflict copy from the refilled relay",
    f"reader has it: {has_copy}, {reader.get_status()}; the holder's sync exits {result.returncode}, {holder.get_status()}",
)
