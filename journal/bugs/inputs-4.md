# The row checks did nothing in a UTF-16 database

**Found by** the independent tester of inputs, and again from the leads (leads-5).

**Symptom.** An update gave keys to other rows under an open application, and an older copy dropped an update's rows with no conflict.

**Cause.** The row reader compared the schema's `type` with the UTF-8 bytes of `table`, so it listed no table.

**Fix.** The schema's text and the names in `sqlite_sequence` are decoded by the encoding in the header.

**Tests.** `merge/utf16_database_has_no_rows.py`, `merge/utf16_database_skips_key_reuse_check.py`; `a_row_of_the_same_day_under_the_same_key_is_no_correction`.
