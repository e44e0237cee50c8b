# Bug: content8-1
# Variants: --delta --append --several --renamed-append --insert --insert-all --insert-small
"""A block of an unpushed version is damaged, and its intact working file is renamed. That version is then lost.

The commit reads the block, drops it, and writes a new root without rebuilding the old one from the file.
By default the key epoch changes before the rename. With `--delta` it does not, and the version is a delta of an append.
With `--append` the file grows after the epoch change, and keeps its name. With `--renamed-append` it is renamed too. With `--insert` it grows at its start.
With `--several` the pack is damaged at three offsets. `--control` damages nothing.
`--insert-all` damages every data block, since the order of a pack varies, and `--insert-small` the only block of a small file.
"""

import random

from database_driver import *

root, alice, bob = create_pair()
is_delta = "--delta" in sys.argv
content = random.Random(1).randbytes(100_000 if is_delta or "--insert-small" in sys.argv else 6 << 20)
alice.write("old.bin", content)
operation_id = alice.get_json("commit")["operation_ids"][-1]
if is_delta:
    content += b"appended\n"
    alice.write("old.bin", content)
    operation_id = alice.get_json("commit")["operation_ids"][-1]
else:
    guest = Device(root, "guest")
    alice.run("member", "add", guest.key)
    alice.run("member", "remove", guest.key)
pack_path = max(alice.home.rglob("*.pack"), key=lambda path: path.stat().st_size)
if not IS_CONTROL:
    with open(pack_path, "r+b") as pack:
        offsets = [len(content) * sixths // 6 for sixths in ((1, 3, 5) if "--several" in sys.argv else (3,))]
        if "--insert-all" in sys.argv:
            offsets = range(1000, len(content), 60_000)  # Only the last chunk is shorter than 64 KiB.
        for offset in offsets:
            pack.seek(offset)
            pack.write(b"damage")
if "--append" in sys.argv:
    alice.write("old.bin", content + b"appended\n")
elif any(argument.startswith("--insert") for argument in sys.argv):
    alice.write("old.bin", b"inserted\n" + content)
elif "--renamed-append" in sys.argv:
    os.remove(alice.directory / "old.bin")
    alice.write("new.bin", content + b"appended\n")
else:
    os.rename(alice.directory / "old.bin", alice.directory / "new.bin")
sync_devices(alice, alice)
alice.run("verify", "--repair", expected=None)
sync_devices(alice, alice, bob)
result = alice.run("cat", "old.bin", "--at", operation_id, expected=None)
status = alice.get_json("status", expected=None)
kinds = [problem["kind"] for problem in status["problems"]]
report_result(
    "the version is rebuilt from the working file, which has all its bytes",
    f"cat exits {result.returncode}, verdict {status['verdict']}, problems {kinds}; {result.stderr[-200:]!r}",
    result.stdout == content and "lost" not in kinds,
)
