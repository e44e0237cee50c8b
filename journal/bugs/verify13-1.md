# verify13-1: `verify` called an edited compacted file damaged

- **Found by** `gannet-check`. Release 0.4.0 has it too.
- **How it showed.** After `compact` and an uncommitted edit, `verify` exited with 1 and `status` said "Lost to disk damage", although the relay held the version.
- **Cause.** A compaction keeps no block of a file of one block, so the check of its retained blocks fails, and a rebuild from the working file decides. The edit made that rebuild fail.
- **Fix.** Unless a remote lacks the version, a failed rebuild counts as damage only if the file still has the version's bytes.
- **Test.** `crates/gannet-cli/tests/regressions/custody/verify_reports_edited_compacted_file_as_damage.py`
