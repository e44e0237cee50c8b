# merge-17: a conversion of line endings was dropped

**Found by** the independent tester of merging.

**Symptom.** CRLF was lost beside a sort, or was a conflict inside a quoted cell.

**Cause.** Only the primary's style was written, and cells were compared with their endings.

**Fix.** The endings and the byte order mark each come from the head that converted them. Endings inside a cell are no change.

**Tests.** `crates/gannet-cli/tests/regressions/merge/csv_line_ending_conversion_is_dropped.py`.
