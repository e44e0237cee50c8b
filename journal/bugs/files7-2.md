# files7-2: Turning merging off changed ids that were copied from a merged GeoPackage

- **Found by** the seventh independent tester of working files.
- **How it showed.** The file reverted to one version, in which the ids in a CSV file named other features.
- **Cause.** The fix of [remainders-4](remainders-4.md) replaced a held view, and the check of held keys did not stop that update.
- **Fix.** That fix is undone, so remainders-4, which loses nothing, is open again.
- **Test.** `crates/gannet-cli/tests/regressions/merge/disabled_merging_changes_copied_ids.py`
