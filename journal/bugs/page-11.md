# "Automatic sync is paused" while data flowed

- **Found by** the tester of the page, in Chromium.
- **How it showed.** With one of two repositories paused, the title called the device paused, and there was no "Pause all". The paused one's rate limit stopped applying.
- **Cause.** The title and the control took any paused repository for all. Limits were collected from the running ones only.
- **Fix.** The title counts the paused repositories, and both controls are offered. A paused repository's limits still apply to its relay.
- **Test.** `crates/gannet-cli/tests/regressions/page/pause_title_while_data_flows.py`
