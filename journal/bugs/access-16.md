# access-16: `purge` did not name other files with the content

**Found by** the independent tester of access and purges.

**Symptom.** No warning named an equal file from another key epoch, or an edited copy that kept 98% of the blocks.

**Cause.** It compared roots only.

**Fix.** It also compares digests, and blocks as far as the device has the manifests. `release list` on that device names the current files until they are purged. Cost: a purge reads the manifests of all versions once more. An edited copy from another epoch shares no block, and is not found.

**Tests.** `crates/gannet-cli/tests/regressions/access/purge_omits_other_paths_with_the_content.py`, `path_with_purged_content_is_not_listed.py`.

**Still open.** `purge` does not name an edited copy from another epoch. Chunk boundaries are keyed by epoch, so finding it takes reading every other file on the device, or cutting every purged version again under each epoch's key. Neither was built. Expected to fail: `crates/gannet-cli/tests/regressions/access/purge_omits_other_paths_with_the_content.py --edited-in-later-epoch`.
