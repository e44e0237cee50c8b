# An unrelated import repeated a removal with a stale cutoff

- **Found by** the independent tester of the second membership fixes.
- **How it showed.** A file that the removal had kept left the tree.
- **Cause.** The directory had arrived before the repository, and the narrowest cutoff counts.
- **Fix.** An import skips a grant whose withdrawal lists a revocation that has not arrived, and fails for that repository. Lower roles get withdrawals too. Cost: if the remover never pushes the repository, an admin must use `member remove`.
- **Test.** `crates/gannet-cli/tests/regressions/members/unrelated_import_repeats_removal_with_stale_cutoff.py`, `crates/gannet-cli/tests/regressions/members/unrelated_import_repeats_lowering_with_stale_cutoff.py`
