# A device that was given a repository looked active

- **Found by** the tester of the page, in Chromium.
- **How it showed.** A tablet that was switched off was shown as joined and active when its laptop created a repository.
- **Cause.** The laptop redeems a link for the tablet, and the time of a redemption counted as the tablet's own.
- **Fix.** A link's redemption without a device name, as 0.3.0 wrote it too, gives no times. The device reports itself when it gets the repository, which costs one operation. One that runs 0.3.0 has no known activity until its first change or weekly report.
- **Test.** `crates/gannet-cli/tests/regressions/page/given_device_looks_active.py`
