# Bug: private9-8
"""A commit of 16 small xz files with a dictionary of 256 MiB holds several of those dictionaries in memory at once.

--control keeps the dictionary of 256 KiB that the files are compressed with.
"""

import lzma
import resource
import zlib

from membership import *

LIMIT_MIB = 1000

root = set_up()
_, _, alice = create_repository(root, Relay(root), {})
archive = bytearray(lzma.compress(bytes(256 << 20), preset=0))
require(archive[12:16] == b"\x02\x00\x21\x01", "the block header has another layout")
if not IS_CONTROL:
    # The LZMA2 property for 256 MiB, and the checksum of the block header.
    archive[16] = 32
    archive[20:24] = zlib.crc32(archive[12:20]).to_bytes(4, "little")
for index in range(16):
    alice.write(f"{index}.xz", bytes(archive) + lzma.compress(b"%d" % index, preset=0))
alice.run("commit")
peak_mib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10
report_result(f"the commit takes under {LIMIT_MIB} MiB of memory", f"{peak_mib} MiB", peak_mib < LIMIT_MIB)
