# upgrade6-9: `status` was `pending` for a file with an invitation link, which no sync commits

- **Found by** the sixth independent tester of upgrades, and the seventh of membership, who also showed it for archives.
- **How it showed.** Each sync exited with 1 and named the file, while `status` advised a sync.
- **Cause.** Only a commit searched content for secrets, and it did not store its refusal.
- **Fix.** A commit stores the paths that it skipped for a secret. `status` searches only those files again, and lists them as skipped while the secret is live. `leave` still counts them as unshared work. Before the first commit, such a file is still listed as uncommitted. Cost: each `status` hashes the refused files; see [private9-4](private9-4.md).
- **Test.** `crates/gannet-cli/tests/regressions/members/status_is_pending_for_file_with_invitation_link.py` and `members/status_is_pending_for_file_with_link.py`, and `refused_file_with_link_is_unshared_work.py` beside it
