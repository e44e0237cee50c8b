# grants8-6: Every writer repeats a reader's seals

- **Found by** the independent tester of the fixes of grants and imports.
- **How it showed.** After a reader removed its tablet, 20 writers wrote 20 key operations. It is a cost of the fix of [input6-6](input6-6.md), which is kept because that bug hid members' work.
- **Cause.** Each writer repeats the seals before its sync has pulled the other writers' repetitions.
- **Fix.** In a repository with a reader's seals, a sync shares keys right after its pull, and pushes them at once. Later writers then receive that repetition with the reader's epoch.
- **Test.** `crates/gannet-cli/tests/regressions/members/every_writer_repeats_readers_seals.py`.
