# access-8: A demoted device lost its own rows from a merged file

- **Found by** the independent tester of access control.
- **How it showed.** The rows left every directory.
- **Cause.** As merge-19, for an excluded member.
- **Fix.** That of merge-19.
- **Test.** `crates/gannet-cli/tests/regressions/members/demotion_drops_own_rows_from_merged_file.py`
