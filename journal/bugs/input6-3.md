# input6-3: A rename or copy commits another writer's invalid blocks

**Found by** the independent tester of inputs from other members.

**How it showed.** A writer's version stated a file's current digest with the root of other blocks. An honest rename or copy named that root, and no other member got the file.

**Cause.** `rebase_record` takes the root of any version with an equal digest, and `find_stored_content` reused any complete root of a record.

**Fix.** `find_stored_content` reads the root and checks its digest before it reuses it, and otherwise stores the file anew. A check in `rebase_record` cannot suffice, because the blocks may arrive later.

Cost: the commit of a rename or copy decrypts the stored content once. CPU time of `commit` in the dev profile, before and after: 0.10 s and 0.43 to 0.54 s for a rename of 300 MB (peak RSS 28 MB and 66 MB); 0.26 s and 0.69 to 0.81 s for a rename of 600 edited files of 900 kB.

For `compact`, see [limits-12](limits-12.md). For a rename that is already committed, see [limits-1](limits-1.md).

**Tests.** `crates/gannet-cli/tests/regressions/custody/rename_reuses_root_with_false_digest.py`, also with `--copy`.
