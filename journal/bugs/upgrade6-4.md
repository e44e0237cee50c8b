# upgrade6-4: a stale save of a file that 0.3.0 merged dropped a record after the upgrade

**Found by** the independent tester of upgrades.

**Symptom.** A colleague's record left the file on every device, with only a notice.

**Cause.** The save is compared with the earlier view, whose content had been deleted. The new release merged its versions into other bytes, or refused them.

**Fix.** A cached view says whether this release computed it. One that 0.3.0 computed is first merged again by the rules of 0.3.0, without a conversion of line endings, and that result is used if it has the cached digest. Cost: at most one more merge for each such view that is read.

**Limit.** If those rules give other bytes than 0.3.0 did, or refuse, the save still gets only the notice.

**Test.** `crates/gannet-cli/tests/regressions/upgrades/stale_save_of_0_3_0_merge_drops_update.py`.
