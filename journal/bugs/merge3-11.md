# merge3-11: a small factor or another order of day and month merged silently

**Found by** the second independent tester of the merge fixes.

**Symptom.** Yards were appended to meters.

**Cause.** Factors up to 1.5 were ignored, and both dates have one pattern.

**Fix.** Any factor counts that predicts the values ten times better than an added constant, as does a reordering of the parts of the values.

**Tests.** `crates/gannet-cli/tests/regressions/merge/small_factor_or_swapped_date_merges_silently.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
