# files3-4: A held mass deletion whose files were then ignored could not be confirmed

- **Found by** the third independent tester of working files.
- **How it showed.** `mass_deletion` stayed, and held every later deletion.
- **Cause.** The records of omitted files counted as missing files.
- **Fix.** They no longer do, so the question ends.
- **Test.** `crates/gannet-cli/tests/regressions/ignore/ignoring_held_deletion_keeps_it_held.py`
