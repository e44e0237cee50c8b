# files7-4: After `state.sqlite` was lost, an edit was undone against a version that the directory never had

- **Found by** the seventh independent tester of working files.
- **How it showed.** A cell that was set to a value from before the clone was overwritten, with a notice.
- **Cause.** The second fix of [files3-12](files3-12.md) took each ancestor whose content is on the device for one that was checked out. Inline content is always there.
- **Fix.** That fix is undone, since only the lost `state.sqlite` said which versions were checked out. That case of files3-12 is open again.
- **Test.** `crates/gannet-cli/tests/regressions/merge/edit_after_state_loss_is_undone.py`
