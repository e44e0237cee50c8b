# known-A5: a CSV choice acted on an inserted row

**Found by** the independent tester of the known bugs.

**Symptom.** A choice about an edited record deleted or overwrote a similar new record above it.

**Cause.** A changed record was paired with the first similar one.

**Fix.** It is paired with the closest nearby record, and with none on a tie. Records that changed most cells are paired by their first cell if that is a key. Earlier views are repeated with the old pairing.

**Tests.** `crates/gannet-cli/tests/regressions/merge/csv_choice_acts_on_inserted_row.py`.
