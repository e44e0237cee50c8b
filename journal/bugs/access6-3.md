# The cleartext of a purged merged file stayed in the home

- **Found by** the fixer of access, from a lead of the independent tester of membership and erasure.
- **How it showed.** After `purge`, or the sync that applied it, the cache of merges had the whole file until a further sync.
- **Cause.** A checkout cleans that cache before it removes the working file, whose merge is then still in use.
- **Fix.** Each erasure cleans the cache again, and so do `purge` and `release approve` after their checkout.
- **Test.** `crates/gannet-cli/tests/regressions/purge/purge_leaves_cleartext_of_merged_file.py`
