# merge-14: first records of an empty CSV file were joined as headers

**Found by** the independent tester of merging.

**Symptom.** Two appends to an empty file became one garbled table.

**Cause.** Each first record was taken for a header, and headers that share a name are united.

**Fix.** If concurrent versions start an empty file with different first lines, uniting them needs a choice. If they are records, the message says to copy them into one file.

**Tests.** `crates/gannet-cli/tests/regressions/members/headerless_csv_records_are_joined.py`.
