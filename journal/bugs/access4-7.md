# `member remove --all` on 0.3.0 left a linked device that had won a contest

- **Found by** the independent tester of the third membership fixes.
- **How it showed.** The device stayed a writer.
- **Cause.** Release 0.3.0 takes an admin's confirming grant for a membership in the device's own right.
- **Fix.** That part of the second fix of access-14 is undone: an admin does not confirm the winner of a `device link`. Cost: its removal of the loser excludes that device's work again, and says so.
- **Test.** `crates/gannet-cli/tests/regressions/upgrades/removal_by_0_4_0_leaves_linked_contest_winner.py`
