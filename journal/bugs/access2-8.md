# A laptop never gave its tablet a repository again

- **Found by** the independent tester of the membership fixes.
- **How it showed.** After it was removed from one repository and had left it, not even a new link helped.
- **Cause.** A removed device cannot learn whether its other devices were removed too, so leaving records them all as distrusted, and nothing cleared that.
- **Fix.** Partly fixed: a new `device link` that the device uses clears it. Without one it stays open, and nothing says so. Trusting the tablet would bring back known-A1, where both were removed: the laptop holds the same history in both cases.
- **Test.** `crates/gannet-cli/tests/regressions/members/link_ends_after_leaving_repository_of_removal.py`
