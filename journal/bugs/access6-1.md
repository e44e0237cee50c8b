# A killed removal of an organization admin left the invitations open

- **Found by** the fixer of access, from a lead of the independent tester of membership and erasure.
- **How it showed.** After a kill, a repeated `organization remove` succeeded, and the links that the admin knew still worked.
- **Cause.** An import ended them last, and only if it had just removed an admin from the directory.
- **Fix.** It removes the admin from the directory after it has ended them. After such a kill on an earlier build, `invite list` shows them and `invite revoke` ends them.
- **Test.** `crates/gannet-cli/tests/regressions/members/killed_import_leaves_invitations_of_removed_admin.py`
