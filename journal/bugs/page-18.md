# "Data used today" forgot traffic

- **Found by** the tester of the page, in Chromium.
- **How it showed.** It fell to 0 when a relay was removed or its last repository was left.
- **Cause.** Only configured relays were counted.
- **Fix.** It sums the records of all remotes.
- **Test.** `crates/gannet-cli/tests/regressions/page/data_used_today_forgets_traffic.py`
