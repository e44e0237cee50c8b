# network4-6: The first repeated announcement after an upgrade was ignored

**Found by** the independent tester of the network fixes.

**Symptom.** A relay that a member had removed under 0.3.0 was not added again.

**Cause.** The announcements that 0.3.0 had seen were recorded only after the first sync, so they included the new one.

**Fix.** A sync, a daemon and a bundle record them before any operation arrives.

**Test.** `crates/gannet-cli/tests/regressions/upgrades/repeated_announcement_is_ignored_after_upgrade.py`
