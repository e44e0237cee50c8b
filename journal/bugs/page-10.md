# Rows in which both users changed most cells were doubled

- **Found by** the tester of the page, in Chromium.
- **How it showed.** Each such row was "a row that alice and bob no longer have", with one option that kept both forms.
- **Cause.** A CSV record with less than half of its cells unchanged counted as deleted and inserted.
- **Fix.** If the first column is a key in both versions, and every remaining old record has its key in the new version, the records are paired, and each differing cell gets a choice. Otherwise, as when the same save deletes a row, the question still has one option.
- **Test.** `crates/gannet-cli/tests/regressions/page/rows_changed_in_most_cells_are_doubled.py`
