# input6-5: An operation that lists a root without using it defeats a purge

**Found by** the independent tester of inputs from other members.

**How it showed.** A removed writer's operation listed a file's root in cleartext, with no change. A purge erased nothing, and nothing reported that.

**Cause.** A root is erased only if releases name every reference to it, but `purge` and its reports knew only the versions in decrypted changes.

**Fix.** `purge` names such references in a release of their own, if the operation is decrypted, malformed or excluded. `status` and `release list` report those that remain as `incomplete_purge`. For a purge that was applied before the upgrade, that happens at the next review of the purges.

Cost: 0.3.0 cannot approve that extra release itself, and a review of purges may scan the history once more.

Still open: a current writer can list a new manifest over the same chunks as an unused root. That keeps the chunks on the relay without a report. No device fetches that root or has its key, and the writer could as well store a copy under another key, which nobody can recognize.

**Tests.** `crates/gannet-cli/tests/regressions/purge/unused_root_defeats_purge_silently.py`, also with `--late` and `--member`.
