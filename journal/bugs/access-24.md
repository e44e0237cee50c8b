# The directory counted a former admin's entries

- **Found by** the independent tester of membership and erasure.
- **How it showed.** A writer of the directory made a reader an admin.
- **Cause.** Any key that ever had an admin grant counted.
- **Fix.** An entry counts by the role of the grant under which it was written. Invitations whose secrets a lowered admin knows stay open, since a writer still reads the directory.
- **Test.** `crates/gannet-cli/tests/regressions/members/demoted_admin_directory_entries_count.py`
