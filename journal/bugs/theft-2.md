# theft-2: the theft simulation ended before the owner had sent its last copy

**Found by** `gannet-sim --theft`, seeds 2276000255 and 2276019821.

**Symptom.** A live version did not reach a new member.

**Cause.** The simulation was wrong. The owner committed a copy of a revived version at the end of its last sync, and the check asked the relay for that root although the relay did not have its operation. `gannet sync` repeats its exchange in that case.

**Fix.** The owner syncs once more, only if it has an operation that the relay lacks. The check is unchanged, and seed 2272008058 still catches its planted fault.

**Tests.** Both seeds in `testing/gannet-sim/tests/seeds.rs`. `crates/gannet-cli/tests/regressions/members/sync_that_copies_a_revived_version_uploads_the_copy.py` shows that one real sync sends such a copy; it needed no change to the product.
