# grants8-2: A repeated import reopens a link that a removed admin knows

- **Found by** the independent tester of the fixes of grants and imports.
- **How it showed.** An import was killed between an invitation's revocation and its new grant, an admin was removed, and the repeated import made the same link work. It is a regression of the fix of [power6-5](power6-5.md).
- **Cause.** `end_directory_invitations` revokes only keys that are members now, and `list_missing_withdrawals` makes the interrupted invitation grantable again. Undoing that fix would leave [grants8-3](grants8-3.md), which has the same result with no fault.
- **Fix.** As [grants8-3](grants8-3.md).
- **Test.** `crates/gannet-cli/tests/regressions/faults/interrupted_role_change_keeps_link_of_removed_admin.py`.
