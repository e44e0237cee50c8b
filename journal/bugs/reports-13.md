# reports-13: A killed `join` resumed in another directory

- **Found by** the independent tester of other tools' user reports.
- **How it showed.** The files arrived in `birds-2`, and `birds` stayed empty. The tester of power loss saw the same after a failed fsync of the marker.
- **Cause.** A state directory without its marker made the directory count as occupied.
- **Fix.** A directory with nothing else is used.
- **Test.** `crates/gannet-cli/tests/regressions/members/unfinished_join_resumes_in_another_directory.py`
