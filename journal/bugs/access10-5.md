# access10-5: `reconcile` keeps the user of a revoked link, if an admin on 0.3.0 changed its role concurrently

**Found by** the independent tester of access.

**How it showed** Ann, on 0.3.0, imports another role for an open invitation. Alice revokes it and syncs, then Ann syncs. Eve joins afterwards, stays a writer after all syncs and `reconcile`, and reads new work. `reconcile` says that the device gets no grants.

**Cause** The sync skips a grant without an origin, as the manual says, and the manual then names `reconcile`. But only `revoke_concurrent_grants` sets `Planner::removed_keys`, so `is_revoked_use` is false in `reconcile`.

**Closed** with the end of support for the program of 0.3.0. With an admin on 0.4.0 its script passed, and was deleted.
