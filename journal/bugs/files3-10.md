# files3-10: A daemon committed a move into a new directory as a copy and a mass deletion

- **Found by** the third independent tester of working files.
- **How it showed.** Other devices had each file twice.
- **Cause.** The new directory was due after 400 ms, and the old names after 1 s.
- **Fix.** A directory above a pending rename waits for it. So does any new directory, since a move that precedes its watch has no event for the new name (the first attempt missed that), and so does a new name with a later event ([files3-11](files3-11.md)). Cost: up to 1 s more before such a commit.
- **Test.** `crates/gannet-cli/tests/regressions/daemon/daemon_splits_move_into_new_directory.py`, `gannet-daemon debounce::tests::new_name_and_its_new_directory_wait_for_the_old_name`
