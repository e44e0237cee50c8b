# core2-9: A process kept a read-only index after one failed open

**Found by** the independent tester of the core.

**Symptom.** Every later commit failed until a restart.

**Cause.** SQLite falls back to a read-only open, and that connection stayed the writer.

**Fix.** A read-only connection is not kept, so the retry opens the file again.

**Test.** `crates/gannet-cli/tests/regressions/daemon/daemon_keeps_read_only_index_after_failed_open.py`
