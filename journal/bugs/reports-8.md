# reports-8: `purge --keep-current` of a merged file kept the deleted row

**Found by** the independent tester of other tools' bug reports.

**Symptom.** A new device received the purged row, in a conflict that it could not merge.

**Cause.** Both concurrent versions counted as current, and their ancestor was erased.

**Fix.** The purge records the view as one whole version, and releases its members. It fails while an input of the merge is absent. Repeat a purge that 0.3.0 made of a merged file.

**Tests.** `crates/gannet-cli/tests/regressions/purge/purge_keep_current_retains_deleted_row.py`.
