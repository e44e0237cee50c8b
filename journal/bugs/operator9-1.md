# operator9-1: An import removes a member whose device once used a removed person's link

**Found by** the independent tester of the operator's tools and clients.

**How it showed.** Carol's device used Bob's link concurrently with its revocation. She then joined with an invitation in her own name, a device link, or `member add` without a name.
Once Bob was removed, any import printed "Bob loses birds", removed Carol, and excluded her synced file. Release 0.3.0 keeps her.

**Cause.** `Plan::has_only_grants_of` takes each unnamed grant that follows the excluded use for a role change. The use of another invitation or of a device link has no name of its own.

**Fix.** A use of another invitation has the name of that invitation, and is never a role change. An unnamed direct grant is one only if its author had an earlier grant of the key as active, without a revocation that ends or excludes it. That needs no marker, so it also covers 0.3.0.

**Cost.** None. A member that the bug has removed needs `member add` again.

**Test.** `crates/gannet-cli/tests/regressions/members/import_removes_own_grant_of_excluded_link_user.py`
