# A deleted directory could not be restored

- **How it showed.** The only member deleted her directory, and Leave warned only of unsent work. No control wrote the files again.
- **Cause.** The warning counted unselected and pending files, and not what the directory really had.
- **Fix.** It counts the files that are absent from the directory. Settings can make a new or empty directory the working directory.
- **Test.** `crates/gannet-cli/tests/regressions/page/only_member_cannot_restore_directory.py`
