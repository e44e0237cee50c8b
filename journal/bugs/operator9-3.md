# operator9-3: A concurrent `member role` keeps a removed person whose join the remover lacked

**Found by** the independent tester of the operator's tools and clients.

**How it showed.** Alice removed Bob before she had received his join, while Ann ran `member role Bob reader`. After both had synced three times, Bob was a member and read new files.
No sync warned of it. Only `reconcile` removed him. Release 0.3.0 does the same.

**Cause.** `apply_directory_removals` runs only for a change of the directory or a grant with an origin. A role change by command has neither.

**Fix.** An arriving grant without an origin starts the check, if its device has an excluded use of an invitation. The origin of that invitation counts.
A role change of only a linked device also kept that device, even after `reconcile`. The planner now removes the devices that the excluded key linked, unless they are members in their own right.

**Cost.** No format change. An invitation that 0.3.0 granted has no origin, so that case still needs `reconcile`.

**Test.** `crates/gannet-cli/tests/regressions/members/member_role_keeps_removed_person_after_unseen_join.py`; `removal_spares_listed_device_that_was_linked.py` guards the other members.
