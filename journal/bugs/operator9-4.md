# operator9-4: `leave` undoes a link that was renewed after the reset of `joins.json`

**Found by** the independent tester of the operator's tools and clients.

**How it showed.** After `verify --repair` had reset the record, Alice linked her tablet again, and it got her next repository. She then left the repository that the link had covered. The tablet got no further repository, with no message.

**Cause.** The renewal is derived from the use of the link in a current repository. `record_removed_devices` returns before it stores that, if the left repository has removed nobody.

**Fix.** `record_removed_devices` stores the effect of the renewed links before any repository is left. It forgets unused links only when it records an entry, as before.

**Cost.** None.

**Test.** `crates/gannet-cli/tests/regressions/members/leave_undoes_link_renewed_after_join_record_reset.py`
