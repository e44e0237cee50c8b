# access-33: a countersignature had no effect, and nothing said so

**Found by** the independent tester of access and purges.

**Symptom.** The purging admin had joined by an invitation. A second admin's `release approve` printed "Approved", both lists were empty, and other devices kept the content.

**Cause.** The rule is deliberate: the countersigning device may have seen the invitation, so one thief could hold both grants. The manual omitted it, and no command told a local approval from one for every replica.

**Fix.** The rule stays. `release approve` and `release list` name each release that is approved on this device only, with the command that completes it. The manual states the rule.

**Tests.** `crates/gannet-cli/tests/regressions/members/independent_countersignature_ignored_for_invited_admin.py`. It looked for the release in `releases`, which is documented as those that this device has not applied. It now reads `local_approvals` too, and requires it of both admins, with the warning.
