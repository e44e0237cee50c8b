# A device that a contest's winner added concurrently stays contested

- **Found by** the independent tester of the third membership fixes.
- **How it shows.** It gets no keys, and `status` advises a removal although no rival remains.
- **Cause.** Since the second fix of access-14 the loser's redemption stays effective, so each grant under the winner's redemption stays contested.
- **Failed attempt.** The winner's sync granted that device again under its confirmed grant. That caused [access5-1](access5-1.md), [access5-2](access5-2.md) and [access5-4](access5-4.md), which give access that an admin had ended, so it is undone. An automatic grant by an admin would cause access4-7.
- **Fix.** The membership ends a contest once a grant confirms one redemption and the others have ended. No further grant is written. Release 0.4.0 still takes that device for contested: its writers start an epoch without it, which a newer member then shares.
- **Test.** `crates/gannet-cli/tests/regressions/members/contest_winner_device_stays_contested.py`
