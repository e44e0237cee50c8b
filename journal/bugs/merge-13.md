# merge-13: ordinary updates counted as replaced rows

**Found by** the independent tester of merging.

**Symptom.** Advancing two nests by one stage made a link to one a refusal with no choice, and `--prefer` dropped an unrelated edit.

**Cause.** A row counted as moved if half of its changed cells had values that any row lost.

**Fix.** It must also resemble such a row at least as much as its own old form. A reference to a row that may be replaced has a choice. An alternative has an author only if that author changed the cell, so `--prefer` reverts no other edit. Two edits of one CSV record still need choices, since it has no key.

**Tests.** `crates/gannet-cli/tests/regressions/merge/ordinary_updates_are_taken_for_replaced_rows.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
