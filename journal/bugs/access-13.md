# `invite revoke` reopened a decided contest

- **Found by** the independent tester of membership and erasure.
- **How it showed.** The chosen device could not commit, and the advised removal was refused.
- **Cause.** The wider cutoff included the removed device's redemption.
- **Fix.** No cutoff includes a redemption that has lost a contest, and `member remove` decides a contest that 0.3.0 reopened.
- **Test.** `crates/gannet-cli/tests/regressions/members/invite_revoke_reopens_decided_contest.py`
