# A second admin repeated a removal with a stale cutoff

- **Found by** the independent tester of the membership fixes.
- **How it showed.** A file that `organization remove` had kept left every directory when another admin's sync got the directory first.
- **Cause.** Every admin applied the directory's removals to its own copy of each repository, and the narrowest cutoff counts.
- **Fix.** Only a device on which a command has applied the removal revokes later grants, and it also checks when the repository changes. Other admins report them. Cost: a concurrent import's grant in another repository lasts until the remover syncs, or an admin acts on the warning.
- **Test.** `crates/gannet-cli/tests/regressions/members/directory_removal_is_repeated_with_stale_cutoff.py`, `crates/gannet-cli/tests/regressions/members/remover_ends_grant_that_arrives_after_directory.py`
