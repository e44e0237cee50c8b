# clients2-9: A forked Python worker hung in `apply`, and blocked other writers

**Found by** the second independent tester of clients and connectors.

**Symptom.** After the parent had applied a large file, a `multiprocessing` worker never returned from `apply`, and held the writer's lock.

**Cause.** A child of `fork` inherits no threads: neither the library's pool nor a store's writer. It also inherits SQLite's record of each open database's locks, which it does not hold.

**Fix.** The pool belongs to one process id, so a child starts its own. The bindings refuse an inherited object, and a home that the parent had open at the fork. A child never closes inherited objects.

**Cost.** One `getpid` for each call. A worker that read through an inherited object must now be started with `spawn`.

**Test.** `crates/gannet-cli/tests/regressions/library/forked_process_hangs_in_apply_and_blocks_all_writers.py`. It accepted any end of the worker, and now requires success or that refusal.
