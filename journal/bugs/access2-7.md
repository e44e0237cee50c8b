# A sync undid a `member add` that followed a removal

- **Found by** the independent tester of the membership fixes.
- **How it showed.** Bob, added to another repository after `member remove --all`, was removed at the directory's next change.
- **Cause.** Every grant in a repository without a revocation counted as concurrent with the removal.
- **Fix.** A sync revokes only what an import can have written: another admin's grant, where the directory gives the person a role and the key was never revoked. An import no longer revokes a key that is only blocked. Another admin's `member add` that meets all three conditions still ends, and the sync says so; `organization restore` is the way to add that device.
- **Test.** `crates/gannet-cli/tests/regressions/access/sync_removes_member_added_after_removal.py`
