# Bug: purge15-1
# Variants: --killed --upgraded
# Requires: strace GANNET_0_4_0
"""An eviction cannot punch the holes of a file's blocks. A later purge of that file leaves them in the pack, and reports nothing.

With --killed, the eviction is killed at its first hole. With --upgraded, release 0.4.0 runs until the purge. --control evicts with no fault.
"""

import file_driver
from file_driver import *

if "--upgraded" in sys.argv:
    file_driver.BINARY = pathlib.Path(os.environ["GANNET_0_4_0"])
root = create_root()
author, admin = Device(root, "author"), Device(root, "admin")
url = admin.get_json("init", admin.directory, "--relay", Relay(root).url)["url"]
admin.run_command("member", "add", author.key)
sync_devices(admin)
author.run_command("clone", url, author.directory)


def read_packs():
    return b"".join(path.read_bytes() for path in admin.home.rglob("*.pack"))


author.write_file("people.bin", os.urandom(1_200_000))
sync_devices(author, admin)
packs = read_packs()
samples = [packs[offset : offset + 32] for offset in range(100_000, 1_200_000, 200_000)]
# Other content keeps the pack from being deleted or rewritten.
author.write_file("map.bin", os.urandom(8_000_000))
sync_devices(author, admin)
fault = "signal=KILL" if "--killed" in sys.argv else "error=EIO"
tracer = ["strace", "-f", "-o", "/dev/null", *(f"-P{path}" for path in admin.home.rglob("*.pack")), "-e", f"inject=fallocate:{fault}"]
admin.run_command("evict", "people.bin", prefix=[] if IS_CONTROL else tracer, expected=None)
file_driver.BINARY = BINARY
admin.run_command("purge", "people.bin")
sync_devices(admin, admin)
packs = read_packs()
count = sum(sample in packs for sample in samples)
report_result(count == 0, "no sample of the purged blocks", f"{count} of {len(samples)} samples; status {admin.get_status()}")
