# Bug: access7-2
"""WD-1: a readable ZIP64 file with a damaged member offset is skipped as unreadable, and every sync exits with status 1.

The search for links seeks to that offset, and takes the resulting EINVAL for a read error. --control leaves the offset intact.
"""

import struct
import zipfile

from membership import *

root = set_up()
_, _, alice, bob = create_repository(root, Relay(root), {"bob": "reader"})
# The lower limit gives a small archive the 64-bit offsets of one above 4 GiB.
zipfile.ZIP64_LIMIT, buffer = 10, io.BytesIO()
with zipfile.ZipFile(buffer, "w") as archive:
    archive.writestr("sonar.raw", generate_bytes(1, 3 << 20))
    archive.writestr("notes.txt", "no secret in this member")
    offset = archive.getinfo("notes.txt").header_offset
content = bytearray(buffer.getvalue())
index = content.index(struct.pack("<Q", offset), content.rindex(b"PK\x01\x02"))
if not IS_CONTROL:
    content[index + 7] ^= 0x80
alice.write("survey.zip", content)
status = alice.sync_all().returncode
sync_devices(bob)
actual = (status, bob.read("survey.zip") == content)
report_result("the exit status of `sync`, and whether Bob has the file: (0, True)", actual, actual == (0, True))
