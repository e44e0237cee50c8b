# files2b-2: After a rename, removing the only received row gives a conflict (open)

- **Found by** the fourth independent tester of working files, as a lead.
- **How it showed.** A conflict copy, where the same save without the rename gets a notice.
- **Cause.** The save has the bytes of a stale one, and no version of the new name precedes the update, so the two have no common ancestor.
- **Not fixed.** Merging them needs ancestry across paths, which changes a rule that 0.3.0 shares. Treating the save as an edit would reopen [files3-12](files3-12.md), which is worse. Both versions stay, and `resolve` ends the conflict.
- **Test.** `crates/gannet-cli/tests/regressions/saves/removing_received_row_after_rename_makes_conflict.py`, expected to fail
