# access11-1: a removed tablet read new files after a role change

- **Found by** a review of release 0.4.0.
- **How it showed.** A writer removed its lost tablet. An offline admin lowered that writer, and with it the tablet, to reader. The tablet then read new files.
- **Cause.** The lowering's cutoff excluded the removal. The admin's sync repeated only revocations whose target was still active, and the lowering had replaced that grant.
- **Fix.** A member's removal of a linked device counts beyond the cutoff of any lowered role, and overrides the reissued grant: [removal as a function](../removal-as-a-function.md).
- **Test.** `crates/gannet-cli/tests/regressions/members/removed_linked_device_regains_access.py`. Five of its six cases fail with 0.4.0. `removal::` of the library tests enumerates the interleavings.
