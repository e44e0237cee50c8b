# Bugs in block transfer

| Bug | Found by | Fix |
|---|---|---|
| A relay waited for ever for a mirror whose socket took nothing. The query was never sent, so no timeout ran, and the device's upload was never requested. | Simulation: failover from a silent relay | A source that takes no message for 2 s is not waited for. |
| Listing offers revisited every acknowledged root after each write, which is quadratic in a long download. | Profile of a simulation test that took 10 s | The listing returns the sequence number that it reached. |
| A slow source with more than 256 requests kept most of them: cancelled requests at the tail hid the live ones. | Measuring a fixed 64 MiB window: 695 s instead of 12 s | Only live requests count toward the limit. |
| A relay could replace a false stamp by a real one on the same connection, and so keep false acknowledgements. | Writing the lying relay for the simulation | A second incarnation on one connection is an error. |
| SQLite planned the query for a want's holders again for every want: 10% of the receiver's CPU with 100,000 files. | Profile | The flag is no longer a bound parameter. |
| Roots that were offered and then not delivered stayed in a relay's memory without a bound per connection, as did their missing blocks. | Listing the limits | Both are bounded. |
| Two tests passed with the mechanism that they name removed. | Deliberate faults | See `block-scheduling.md`. |
| At 22 kbit/s a resumed upload lost most of each window. The first piece took just over the 3 s stall timeout, so the request moved to the same device's cut connection, and everything that the live one had buffered was discarded. 250 kB took 225 s. | `workloads/thin-link-files.toml` with real processes; the simulation's link was 0.3 s too quick to show it | A request never moves to a source that has been silent for longer. |
| A relay with a deleted or truncated pack kept acknowledging its blocks. A failed read dropped only the manifest; the holder sent that, the index still named the children, and the relay answered `Held` again. `evict --trust-relay` directly after that sync deleted the last copy. An append to a truncated pack also filled the gap with zeros. | Listing the honest ways to lose blocks and keep the stamp. Four tests in `relay_storage.rs` failed. | Pack lengths are compared with the index, and all blocks that a pack lacks are dropped together. Each check covers 1,024 packs, so that a start does not measure the 80,000 of a full relay. An index of blocks by pack would avoid the scan after a loss, but would cost every write; it was not built. |
| After `compact`, a wiped relay was never refilled although the device had the working files and kept syncing, and `status` showed no block as not held. | The same list | A checkout rebuilds the blocks of files that have no known holder, 1 GiB at a time: one damaged block lapses a whole repository, and rebuilding all of it would double the disk use. |
| Rebuilding blocks from a working file used only the newest epoch key and needed the writer role, and the daemon never did it. | Reading that code for the previous row | Every epoch key is tried, and the daemon's full scans rebuild too. |
| A relay restored from a virtual machine snapshot kept its incarnation, so its old stamps were valid again once other uploads had raised its sequence number. Syncs then never offered the lost roots, `status` called them held, and a reader's `evict` needed no flag to delete what could be the last copy. | `rollback_that_keeps_the_incarnation_is_detected_at_any_sequence_number` | `Check` carries a hash chain over the completed and lost roots in place of the incarnation, in the same number of bytes. The store keeps one row per commit for it. A random value per commit was rejected: a snapshot restores the generator too. A query before each `evict` was rejected: it leaves `status` wrong and the relay unrefilled. |
| If the write of a lapse failed, a later write on that connection stored a new stamp over the lapsed acknowledgements. | Reading the writer for the previous row; `lapse_whose_write_failed_is_not_concealed_by_a_later_stamp` | Each write repeats the lapses of failed ones. |
| After damage destroyed a version before its upload, `status` said that everything was held by a relay. `verify` named no path, and advised replacing the home, which cannot help. | Following the hints | Both list the lost versions. The hint names a sync with another holder, and `--accept-loss`. |
| After a cut, up to 1 MiB of a partial block was downloaded again if the next connection inspected the block before the write of its prefix had finished. An inspection consulted pending writes only for complete blocks. | `one_sync_resumes_by_itself_after_each_cut`, 32 copies on 3 cores: 16 of 288 runs exceeded 7.2 MB (median 6.60, p90 7.04, maximum 7.89 MB). Without the traced prefixes every run was at 6.55 to 6.63 MB. Messages dropped from the receive queues were a wrong guess: at most 135 bytes in 36 runs. | The writer also tracks pending prefixes and their deletions: 0 of 288 (6.58, 6.60, 6.62 MB). `download_resumes_from_a_partial_block_whose_write_is_pending` covers it. |
