# storage10-4: A secret key in a SQLite row is synced if a letter or digit follows it

**Found by** the independent tester of 0c47a4dc.

**How it showed** A table `(secret_key, repository)` with one row holding the recovery key was committed, and a reader received the key. A key in the last column also passes if the adjacent row's length byte is a letter or digit. No page boundary is involved, so it is not private9-2. c2abd181 has it too.

**Cause** SQLite stores columns and cells with no separator. `search_ascii` parses the whole run of letters and digits after `SECRET_PREFIX`, not the key's fixed length, so the parse fails.

**Fix** The search parses the key's fixed length, whatever follows. The key's checksum of 32 bits excludes other text.

**Cost** None. A link has no fixed length: if a letter or digit follows it, it is refused only on a device that knows the invitation to be open.

**Test** `crates/gannet-cli/tests/regressions/members/secret_key_in_database_row_is_synced.py`, and `key_is_found_before_any_byte_only_if_whole_and_valid`
