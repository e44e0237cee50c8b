# access10-1: An unrelated import removes a member who joined through an import concurrent with an admin's removal

**Found by** the independent tester of access.

**How it showed** Bea imports Carol concurrently with Alice's removal of an admin. Both sync. Carol joins and syncs a file. Alice, who lacks the join, imports Dave. Carol is removed and her file is excluded.

**Cause** `list_exposed_invitation_blocks` runs in every import, at any time before the link expires. It takes a use that has not arrived for none, and no sync admits that use. No sync asks for the `reconcile` that would have ended the link earlier.

**Fix** The fix of [access9-3](access9-3.md), which added that function, is undone.

**Cost** That bug is open again.

**Test** `crates/gannet-cli/tests/regressions/members/unrelated_import_removes_user_of_concurrent_link.py`
