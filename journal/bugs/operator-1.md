# operator-1: A restored relay erased current files

**Found by** the independent tester of the operator's tools.

**Symptom.** After the documented restore of a repository that had used retention, the relay erased the delta bases of current files within a second.

**Cause.** Only a device's repair refilled the `roots` table. Erasure kept what its rows reach, which on a relay was nothing.

**Fix.** Whatever indexes blocks outside a transfer (a repair, a pack that the index lacks, a returned volume, the upgrade) durably marks the repository in the same transaction. `register_roots` then measures every root that the history names, and erasure fails until it has. A relay also keeps what incomplete named roots reach. Cost: block index version 4, and one pass over all roots at the first start after the upgrade. Blocks that 0.3.0 has erased return only from a holder or the backup.

**Test.** `crates/gannet-cli/tests/regressions/purge/restore_after_retention_erases_current_files.py`, `crates/gannet-store/tests/registration.rs`, `crates/gannet-cli/tests/process/released_formats.rs`
