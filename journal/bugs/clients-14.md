# clients-14: after `gannet compact`, the bindings could not read a file

**Found by** the independent tester of the clients.

**Symptom.** `read_file` raised `Incomplete` after a complete sync, although `gannet cat` read the file.

**Cause.** The bindings asked only the block store.

**Fix.** A checked-out working file counts too, and reading verifies its digest. A database does not, because closing it would release the application's locks; a compaction keeps its blocks.

**Test.** `crates/gannet-cli/tests/regressions/library/bindings_cannot_read_compacted_files.py`.
