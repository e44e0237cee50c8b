# storage10-1: An invitation link or key in a UTF-32 text file is synced

**Found by** the independent tester of 0c47a4dc.

**How it showed** A file with an open admin invitation, saved as UTF-32LE with a byte order mark (`iconv -t UTF-32`, Python's `utf-32`), was committed. A reader joined with it as an admin. Secret keys, files above 256 KiB and gzip members behave alike. c2abd181 refuses them all. The encoding is rare.

**Cause** The mark `FF FE 00 00` matched `is_utf16`, so all zero bytes were removed. `SecretCollector::search` now removes them only after finding one of `UTF16_PREFIXES`, which have one zero byte between letters.

**Fix** The search also looks for the prefixes in UTF-32, of either byte order.

**Cost** Two more substring searches. A file above 256 KiB in UTF-32BE, or in UTF-16 or UTF-32LE without a byte order mark, still counts as binary and is not searched.

**Test** `crates/gannet-cli/tests/regressions/members/invitation_in_utf32_file_is_synced.py`, and `secrets_are_found_in_utf32_of_either_byte_order`
