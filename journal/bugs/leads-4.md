# leads-4: `resolve --tool` dropped the transactions in `$MERGED-wal`

- **Found by** the independent tester of leads.
- **How it showed.** The conflict ended without the colleague's row.
- **Cause.** Only the main file was imported.
- **Fix.** After each run of the tool its log is applied, and an unfinished transaction refuses the result.
- **Test.** `crates/gannet-cli/tests/regressions/merge/merge_tool_wal_is_dropped.py`
