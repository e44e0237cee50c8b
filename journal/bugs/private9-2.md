# private9-2: An invitation link is synced in formats that the manual lists as searched

**Found by** the independent tester of ignore rules and the search for secrets.

**How it showed** A link is committed in a SQLite row that crosses an overflow page boundary (6 of 331 offsets), a UTF-16 database, a UTF-16 member of a tar file, a terminal log above 256 KiB with a backspace in its first 8 KiB, a `pzstd` file, and split XML elements after 16 MiB. Without a script: `zstd --long=30` from a pipe.

**Cause** Containers are searched as raw bytes, and UTF-16 only after a leading byte order mark. `is_text_file` rejects control characters. `detect_compression` misses skippable frames. `remove_markup` gets only the buffered 16 MiB. Zstandard's window limit counts as damage.

**Fix** UTF-16 is searched at any offset, a file without a zero byte in its first 8 KiB is searched as text, and a skippable frame starts a Zstandard file.

Markup is removed from every window of a large member. In a database, the kilobyte on each side of every link to an overflow page is searched as one text. That needs no walk of the trees, so it
happens in the same pass, and it covers the deleted rows in free pages.

**Limits** A Zstandard window above 128 MiB, and a split link in a database inside a tar file or above 16 MiB inside an archive.

**Test** `crates/gannet-cli/tests/regressions/members/invitation_in_searched_format_is_synced.py`
