# access10-2: A device that a repeated `invite revoke` admits stays out of its further repositories

**Found by** the independent tester of access.

**How it showed** Ann gives Bob seals after his join. Alice, who lacks the join, revokes the link, and her sync removes him from seals. Repeating `invite revoke` admits him to birds. No import or `reconcile` returns seals; `organization restore --device` does.

**Cause** `revoke_concurrent_grants` records no withdrawal for `revoked_uses`. The repeated revocation ends the invitation's removal, but that revocation stays foreign, so Bob's key is blocked.

**Fix** The withdrawal is recorded. While the invitation counts as revoked, its user is no device of the directory, so no import undoes the removal of [access9-1](access9-1.md). The omission was needless.

**Test** `crates/gannet-cli/tests/regressions/members/repeated_invite_revoke_leaves_further_repository_closed.py`
