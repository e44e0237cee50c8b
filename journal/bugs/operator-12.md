# operator-12: An increment that renamed and edited a file was not enough for a compacted device

- **Found by** the independent tester of the operator's tools.
- **How it showed.** The old name was removed, and the new one could not be written.
- **Cause.** Dropped blocks were rebuilt only from the file at the same path.
- **Fix.** `bundle apply` rebuilds every working file that has a block which wanted content lacks. Cost: it reads the manifests of all compacted files if any content is incomplete.
- **Test.** `crates/gannet-cli/tests/regressions/bundles/increment_is_not_enough_for_compacted_recipient.py`
