# The history had no merged version

- **How it showed.** After two people's rows had merged and a bad edit followed, each entry of the history lacked one person's rows.
- **Cause.** A merged view is in no operation, and only an operation could name an earlier tree.
- **Fix.** `--at OPERATION^` names the tree of the operation's ancestors, with their views. The page lists it below each change that replaced a merge, and marks the members of a merge.
- **Test.** `crates/gannet-cli/tests/regressions/page/history_omits_merged_version.py`
