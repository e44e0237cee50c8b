# merge-15: adding a column rewrote a colleague's cells

**Found by** the independent tester of merging.

**Symptom.** Quotes in TSV and CSV cells were removed or doubled.

**Cause.** Records with another layout were parsed and encoded again.

**Fix.** Each field keeps its bytes. If a field has a stray quote, 0.3.0 gives another text, so only `resolve --merge` merges it.

**Tests.** `crates/gannet-cli/tests/regressions/merge/tsv_cells_with_quotes_are_rewritten.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
