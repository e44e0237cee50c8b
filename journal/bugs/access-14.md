# Deciding a contest reported 0 excluded operations

- **Found by** the independent tester of membership and erasure.
- **How it showed.** All files of the device left, and the advised `--widen-cutoff` restored nothing.
- **Cause.** Only excluding the redemption ends a contest, and the counts were taken before that.
- **Fix.** The counts are true, `status` advises only `restore --at`, and `--widen-cutoff` is refused. Keeping the work would need another membership rule than that of 0.3.0.
- **Test.** `crates/gannet-cli/tests/regressions/members/contested_removal_excludes_work_reported_as_kept.py`
- **Second fix.** No other rule is needed: the remover grants the winner its role directly, which 0.3.0 also prefers to a contested grant, and revokes the loser with an ordinary cutoff. Cost: 0.3.0 lists the invitation as contested for good, and its imports give that person no further grants. If a contender has issued a grant, which would stay contested, the work is still excluded and reported.
- **Its test.** `crates/gannet-cli/tests/regressions/members/contested_removal_excludes_work_reported_as_kept.py` with `--require-file`, `crates/gannet-cli/tests/regressions/members/decided_contest_keeps_work_and_winner.py`
- **Failed attempts.** Keeping that work needs a new grant for the contender's grantee, or for the winner of a `device link`. Both were built, and undone since they gave access that an admin had ended: [access4-6](access4-6.md) and [access4-7](access4-7.md). `restore --at` returns the excluded files.
- **Third fix.** A [removal is final](../removal-as-a-function.md), so a confirmation no longer gives access that an admin has ended. The remover confirms the winner of a `device link` and the winner's known devices too, and revokes the loser's devices with ordinary cutoffs.
- **Its tests.** `crates/gannet-cli/tests/regressions/members/contender_with_grantee_loses_work.py`, `crates/gannet-cli/tests/regressions/members/linked_contender_loses_work.py`
