# core2-5: A rename after a key rotation dropped the only copy of a compacted version

- **Found by** the independent tester of the core.
- **How it showed.** After the relay lost its data, `cat` of the old name never succeeded, with the verdict `safe`.
- **Cause.** A renamed file reused its root only if the blocks were stored. Otherwise it was encrypted under the new epoch, and no record named the old root.
- **Fix.** The commit rebuilds the old root from the renamed file, and reuses it.
- **Test.** `crates/gannet-cli/tests/regressions/custody/rename_after_key_rotation_drops_compacted_version.py`
