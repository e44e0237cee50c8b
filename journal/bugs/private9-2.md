# private9-2: An invitation link is synced in formats that the manual lists as searched (open)

**Found by** the independent tester of ignore rules and the search for secrets.

**How it showed** A link is committed in a SQLite row that crosses an overflow page boundary (6 of 331 offsets), a UTF-16 database, a UTF-16 member of a tar file, a terminal log above 256 KiB with a backspace in its first 8 KiB, a `pzstd` file, and split XML elements after 16 MiB. Without a script: `zstd --long=30` from a pipe.

**Cause** Containers are searched as raw bytes, and UTF-16 only after a leading byte order mark. `is_text_file` rejects control characters. `detect_compression` misses skippable frames. `remove_markup` gets only the buffered 16 MiB. Zstandard's window limit counts as damage.

**Fix** In part. UTF-16 is searched at any offset, a file without a zero byte in its first 8 KiB is searched as text, and a skippable frame starts a Zstandard file.

**Still open,** and not attempted: a link across two SQLite pages (the default case), split XML elements after 16 MiB (`--large-xml`), and a Zstandard window above 128 MiB. The first needs a reader of overflow chains, the second a streaming removal of markup. The manual names all three.

**Test** `crates/gannet-cli/tests/regressions/members/invitation_in_searched_format_is_synced.py`
