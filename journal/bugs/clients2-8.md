# Forked Python workers generated the same device key

**Found by** the independent tester of clients and connectors.

**Symptom.** After one call in the parent, three `multiprocessing` workers each created a home, and all had one key.

**Cause.** Secrets came from `rand`'s thread-local generator, whose state `fork` copies. So did nonces, invitations and the names of packs.

**Fix.** Every library crate takes random values from `gannet_core::create_rng`, which the operating system seeds at each use. Keys that were generated so cannot be recognized on one device; the changelog says what to check.

**Cost.** One system call for each secret, name or batch of signatures.

**Test.** `library/forked_processes_generate_equal_device_keys.py`.
