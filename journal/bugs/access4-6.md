# A device that a contest's winner added concurrently stayed contested

- **Found by** the independent tester of the third membership fixes.
- **How it showed.** It got no keys, and `status` advised a removal although no rival remained.
- **Cause.** Since the second fix of access-14 the loser's redemption stays effective, so each grant under the winner's redemption stays contested.
- **Fix.** The winner's sync grants that device again under its confirmed grant. An admin's grant would cause access4-7. If the winner runs 0.3.0, an admin must run `member add`.
- **Test.** `crates/gannet-cli/tests/regressions/access/contest_winner_device_stays_contested.py`
