# A sync undid a `member add` that followed a removal

- **Found by** the independent tester of the membership fixes.
- **How it showed.** Bob, added to another repository after `member remove --all`, was removed at the directory's next change.
- **Cause.** Every grant in a repository without a revocation counted as concurrent with the removal.
- **Fix.** A sync revokes only what an import can have written: another admin's grant, where the directory gives the person a role and the key was never revoked. An import no longer revokes a key that is only blocked. Another admin's `member add` states that it knew the removal (see access-3), and stays. One by 0.3.0 has the same bytes as a concurrent import, so it ends, and the sync says so.
- **Test.** `crates/gannet-cli/tests/regressions/members/sync_removes_member_added_after_removal.py`
- **Still open.** After `member remove --all`, a sync undoes a deliberate `member add` by an admin on 0.3.0 if the directory lists that repository for the person. Expected to fail: `crates/gannet-cli/tests/regressions/access/sync_removes_member_added_by_0_3_0_after_removal.py`.
- **Two histories.** They are those of [access-3](access-3.md): a concurrent import and a deliberate `member add` by 0.3.0 write the same grant. Keeping it would leave access to a device that was removed by name. `organization restore --device` states the intention.

**Closed** with the end of support for the program of 0.3.0. With an admin on 0.4.0 the remaining script passed. It was deleted, and so was the guess about grants without an origin.
