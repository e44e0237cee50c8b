# A subscription never reported an automatic merge

- **Found by** the independent tester of clients.
- **Showed.** The events did not add up to the visible files.
- **Cause.** The tree was read only when the history had grown, and a view is stored with no operation.
- **Fix.** The subscription compares the tree's cursor, which covers views, and a merge notifies the listeners.
- **Tests.** `regressions/merge/subscription_misses_automatic_merges.py`, and `subscription_reports_a_merge_that_follows_its_operations` in `gannet/tests/network/application.rs`.
