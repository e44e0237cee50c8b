# access10-4: No import raises a member whose join is excluded in another repository

**Found by** the independent tester of access.

**How it showed** Seed 213 of `organization_load.py`. Alice, who has Bob's join, gives him seals. Ann, who lacks it, ends his role in birds. Bob stays a reader of seals, but is listed as closed. Importing writer and `reconcile` leave him a reader.

**Cause** A key with only excluded uses is not among `list_device_keys`. `remove_excluded_keys` only lowers or removes its grants.

**Fix** An excluded use counts if its device is a member through an import's grant to that person, and nobody has revoked the device or the link by command.

**Test** `crates/gannet-cli/tests/regressions/members/import_does_not_raise_member_with_excluded_join.py`
