# operator-16: The backup of a running relay lacked long-held files

**Found by** the independent tester of the operator's tools.

**Symptom.** A purge between the rsync of two volumes left 30 current files out of the backup.

**Cause.** Compaction moved live blocks to a file that was already copied, and emptied their source.

**Fix.** A relay rewrites a pack under its own name: it writes a new file, points the index at it and renames it over the old one. Whenever rsync opens that name, the file has every live block. Keeping moves on one volume would not do, since the same race exists between two files. Cost: a rewrite needs free space for the pack's live blocks, or else only holes are punched, and one transaction moves all its rows.

**Test.** `crates/gannet-cli/tests/regressions/custody/backup_misses_blocks_moved_by_compaction.py`, `crates/gannet-store/tests/erasure.rs`
