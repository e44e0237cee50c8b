# An interrupted join never fetched content

- **How it showed.** After a stop of the daemon during a join on the page, no file above 4 KiB arrived.
- **Cause.** The page joined as `--no-content` does, which is stored, and cleared that only after the join.
- **Fix.** `JoinOptions::fetches_content_later` never stores it.
- **Test.** `crates/gannet-cli/tests/regressions/page/interrupted_join_never_fetches_content.py`
