# operator-4: Retention during a volume outage erased current files

**Found by** the independent tester of the operator's tools.

**Symptom.** After the volume returned intact, 8 to 11 of 20 current files were gone.

**Cause.** The walk of the kept roots stopped silently at a manifest on the offline volume, so the blocks below it were erased.

**Fix.** Erasure waits while a configured volume with blocks of the repository is offline, and continues when it returns or leaves the command line. Retention also waits while a damaged version lacks a manifest. A purge does not wait for that, because the manifest may never return, and a holder that offers the version has all its blocks. Cost: space is freed later.

**Test.** `crates/gannet-cli/tests/regressions/purge/release_with_offline_volume_erases_current_files.py`, `crates/gannet-store/tests/registration.rs`
