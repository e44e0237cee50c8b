# record9-4: A restored, compacted device cannot refill a relay with a conflict copy

**Found by** the independent tester of the core and the daemon.

**How it showed.** A compacted device has a colleague's delta as a conflict copy. Its home is restored, it syncs twice, and the relay then loses its data. Its syncs exit 0, but other members wait for that copy's content until another holder syncs. `status` lists `lost` and `carried_not_held`. The working copy stays intact. Release 0.3.0 has it too.

**Cause.** A device that is not the custodian fetches the missing blocks only when a remote asks for them, which is too late. `replace_lost_roots` in `refill.rs` then commits plain and merged files again, but skips an entry for which `is_conflict()` holds. This remains of power6-8.

**Fix.** The commit before a sync checks the conflict copies of a compacted device (`check_conflict_roots`). A version that lacks a block that its working file cannot give becomes damaged, and is fetched while the relay has it.

**Cost.** Each such commit reads the manifests of the conflict copies, and a damaged version is downloaded once.

**Limit.** After a restore, the first sync brings the operation and the second fetches the blocks. If the relay loses its data before that, the copy still waits for another holder, and `status` reports it. Committing the copy again was not tried.

**Test.** `custody/restored_compacted_device_cannot_send_conflict_copy.py`
