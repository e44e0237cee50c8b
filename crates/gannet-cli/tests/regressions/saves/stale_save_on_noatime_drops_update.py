# Bug: known-B2
"""WD-12, OF-8: on a noatime mount, a stale save of an opaque file or a cropped image supersedes an update with no conflict.

Release 0.2.0 keeps both versions: this script exits 0 with that binary in GANNET. --control mounts with relatime.
"""

import random
import zlib

from file_driver import *

root = create_root(has_mounts=True)
mount_tmpfs(root / "alice", "size=600m," + ("relatime" if IS_CONTROL else "noatime"))
alice, bob = create_team(root, Relay(root), ["alice", "bob"])


def encode_png(rows):
    """Encodes rows of 8-bit gray pixels."""
    chunks = [
        (b"IHDR", struct.pack(">IIBBBBB", len(rows[0]), len(rows), 8, 0, 0, 0, 0)),
        (b"IDAT", zlib.compress(b"".join(b"\0" + row for row in rows))),
        (b"IEND", b""),
    ]
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data)) for kind, data in chunks
    )


generator = random.Random(1)
pixels = [generator.randbytes(200) for _ in range(200)]
# By path: the first version, Bob's update, and Alice's edit of the first version. Each save of a vault encrypts it anew.
versions = {
    "vault.kdbx": [b"\x03\xd9\xa2\x9a" + generator.randbytes(30_000) for _ in range(3)],
    "map.png": [
        encode_png(pixels),
        encode_png(pixels[:80] + [bytes(200)] * 20 + pixels[100:]),
        encode_png([row[20:180] for row in pixels[20:180]]),
    ],
}
for path, (first, _, _) in versions.items():
    alice.write_file(path, first)
sync_devices(alice, bob)
for path, (_, update, _) in versions.items():
    require_condition(alice.read_file(path) == bob.read_file(path), f"{path} differs before the edits")
    bob.write_file(path, update)
sync_devices(bob, alice)
for path, (_, _, stale_save) in versions.items():
    alice.write_file(path, stale_save)
sync_devices(alice, bob)

dropped_paths = [path for path, (_, update, _) in versions.items() if update not in bob.read_files().values()]
report_result(
    not dropped_paths,
    "Bob's updates stay, in the files or in copies",
    f"dropped: {dropped_paths}; Bob has {bob.list_files()}, status {bob.get_status()}",
)
