# files4-3: Moving a subdirectory committed a private, ignored file

- **Found by** the fourth independent tester of working files.
- **How it showed.** `mv 2025/photos 2026/` sent `2026/notes.log` to every device.
- **Cause.** A directory that kept its name was taken to have moved with its parent.
- **Fix.** That inference is undone. Checking that the old parent is gone and the new one untracked would still publish a file of a directory that held only ignored files. [files2-8](files2-8.md) is open again where all unchanged files are in subdirectories.
- **Test.** `crates/gannet-cli/tests/regressions/files/moving_subdirectory_commits_private_ignored_file.py`
