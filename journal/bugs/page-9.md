# A replaced merged file was not in the history

- **Found by** the tester of the page, in Chromium.
- **How it showed.** After a restore over a merged CSV file, no entry of History gave that file back.
- **Cause.** A merged view is in no operation.
- **Fix.** A restore first commits the view that it replaces, as for merge-2. The page also names the files that a restore leaves out.
- **Test.** `crates/gannet-cli/tests/regressions/page/replaced_merged_file_is_not_in_history.py`
