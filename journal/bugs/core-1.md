# core-1: After a home restore, an edited file was never uploaded

**Found by** the independent tester of the core.

**Symptom.** The operation had reached the relay and its content had not. Every sync exited 0, and members waited for good.

**Cause.** A delta or a database cannot be rebuilt from its file, and only roots that the index knew as damaged were committed again.

**Fix.** Own operations that a sync returns make their roots unconfirmed (operator-10). When a remote answers that it lacks one, it is damaged, and the next sync commits the file again.

**Test.** `crates/gannet-cli/tests/regressions/custody/restored_home_never_uploads_edited_files.py`
