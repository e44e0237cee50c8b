# files4-3: Moving a subdirectory committed a private, ignored file

- **Found by** the fourth independent tester of working files.
- **How it showed.** `mv 2025/photos 2026/` sent `2026/notes.log` to every device.
- **Cause.** A directory that kept its name was taken to have moved with its parent.
- **Fix.** That now takes proof: the subdirectory's ctime, which a move changes, is no later than that of a record below it. Checking that the old parent is gone and the new one untracked would still publish a file of a directory that held only ignored files, and undoing the inference reopened [files3-7](files3-7.md). Its cost was [files5-6](files5-6.md).
- **Test.** `crates/gannet-cli/tests/regressions/ignore/moving_subdirectory_commits_private_ignored_file.py`
