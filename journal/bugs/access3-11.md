# access3-11: A writer that was added again committed a conflict copy as a new file

- **Found by** the third independent tester of access.
- **How it showed.** A colleague's version appeared everywhere as an ordinary file with a conflict name.
- **Cause.** The copy's base was this device's replacement of that version, which its removal excluded, so the copy counted as its lost work.
- **Fix.** A conflict copy with an excluded base is not lost if a live version of its path has the same content.
- **Test.** `crates/gannet-cli/tests/regressions/members/readded_writer_commits_conflict_copy_as_file.py`
