# operator-2: Restoring a relay deleted all blocks of a repository at its quota

**Found by** the independent tester of the operator's tools.

**Symptom.** The start logged `deleted unfinished uploads at the quota`, and a clone got no file.

**Cause.** The empty `roots` table of operator-1 made every block look like an unfinished upload.

**Fix.** The roots are registered first. The deletion requires a complete index, online volumes and readable manifests, and an error skips only its own repository. After any registration it deletes only blocks below roots that the history names, since restored packs can be newer than the restored history; the roots of operations that arrive later are registered then.

**Test.** `crates/gannet-cli/tests/regressions/relay/restore_at_full_quota_deletes_all_blocks.py`, `crates/gannet-cli/tests/regressions/relay/volumes_newer_than_history_lose_content.py`
