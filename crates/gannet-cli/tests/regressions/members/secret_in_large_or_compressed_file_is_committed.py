# Bug: limits-5
"""OR-9: a link in another compression format, far into a member, or in a large tar or SQLite file is committed.

Files without a link must arrive, also a decompression bomb. --control revokes the invitation first, so that all files must arrive.
"""

import bz2
import gzip
import lzma
import shutil
import sqlite3
import zipfile

from membership import *

root = set_up()
_, _, alice, bob = create_repository(root, Relay(root), {"bob": "reader"})
link = get_link(alice.get_json("invite", "create", "--name", "Ann")) + "\n"
if IS_CONTROL:
    alice.run("invite", "revoke", "Ann")
long_text = "Bob,no link yet\n" * (17 << 16) + link
inputs = root / "inputs"
inputs.mkdir()
(inputs / "photo.jpg").write_bytes(generate_bytes(1, 1 << 20))
(inputs / "todo.txt").write_text(link)
shutil.make_archive(root / "links", "tar", inputs)
with zipfile.ZipFile(root / "lzma.zip", "w", zipfile.ZIP_LZMA) as archive:
    archive.writestr("links.csv", link * 10)
with zipfile.ZipFile(root / "long.zip", "w", zipfile.ZIP_DEFLATED) as archive:
    archive.writestr("links.csv", long_text)
database = sqlite3.connect(root / "links.sqlite")
database.execute("CREATE TABLE notes (content)")
database.executemany("INSERT INTO notes VALUES (?)", [(bytes(1 << 20),), (link,)])
database.commit()
database.close()
secret_files = {name: (root / name).read_bytes() for name in ("links.tar", "lzma.zip", "long.zip", "links.sqlite")} | {
    "links.bz2": bz2.compress(link.encode()),
    "long.xz": lzma.compress(long_text.encode(), preset=0),
    "second-stream.xz": lzma.compress(b"notes") + lzma.compress(link.encode() * 10),
    "nested.xz.gz": gzip.compress(lzma.compress(link.encode() * 10)),
    "utf-16.txt": long_text.encode("utf-16"),
    "boundary.txt": b"\n" * ((2 << 20) - 20) + link.encode(),
}
plain_files = {
    "notes.xz": lzma.compress(b"no secret"),
    "damaged.xz": lzma.compress(b"no secret")[:30],
    "bomb.gz": gzip.compress(gzip.compress(bytes(16 << 20)) * 1000),
}
for path, content in (secret_files | plain_files).items():
    alice.write(path, content)
sync_devices(alice, bob)
expected = sorted(secret_files | plain_files if IS_CONTROL else plain_files)
report_result(f"Bob receives {expected}", sorted(bob.get_tree()), sorted(bob.get_tree()) == expected)
