# access-10: A purged, excluded file was committed again by its author

- **Found by** the independent tester of access control.
- **How it showed.** It returned to every device, with the verdict `safe`.
- **Cause.** A purged version counted as lost.
- **Fix.** An excluded base with a purged member is not lost, so the checkout removes the file.
- **Test.** `crates/gannet-cli/tests/regressions/purge/purged_excluded_file_is_committed_again.py`
