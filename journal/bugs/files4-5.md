# files4-5: A daemon committed a loop of `mkdir -p` and `mv` as copies and a mass deletion

- **Found by** the fourth independent tester of working files.
- **How it showed.** The colleague had 737 files instead of 600.
- **Cause.** A new directory waited once, and was then scanned with new names whose old names were not due.
- **Fix.** While a new directory is pending, it and all renames wait until renames pause for 1 s, and are taken together. Cost: up to 60 s of delay. After that, or after a pause, a move during the scan itself can still be committed in two parts.
- **Test.** `crates/gannet-cli/tests/regressions/daemon/daemon_splits_sorting_into_new_directories.py`, `gannet-daemon debounce::tests::continuous_renames_into_new_directories_are_never_split`
