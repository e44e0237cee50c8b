# files-20: A tracked file that an ignore rule matches was never adopted

- **Found by** the independent tester of working files.
- **How it showed.** It stayed "not updated" through every sync.
- **Cause.** Scans drop ignored files that have no record.
- **Fix.** A checkout that such a file blocks adopts it if it equals any version of its path. One that differs stays blocked and listed: committing it would publish a file that the user ignores.
- **Test.** `crates/gannet-cli/tests/regressions/ignore/ignored_tracked_file_is_never_adopted.py`, `gannet-workdir tests::renames::ignored_file_is_adopted_only_if_it_equals_a_version`
- **Still open.** An edit of such a file is never committed once its record is lost. Without the record, Bob's edit of the tracked file equals a private file that he had under that name before the clone, and that has blocked it ever since. Publishing that cannot be undone. Expected to fail: `crates/gannet-cli/tests/regressions/ignore/edited_ignored_file_is_never_adopted.py`.
