# access-16: `purge` did not name other files with the content

**Found by** the independent tester of access and purges.

**Symptom.** No warning named an equal file from another key epoch, or an edited copy that kept 98% of the blocks.

**Cause.** It compared roots only.

**Fix.** It also compares digests, and blocks as far as the device has the manifests. `release list` on that device names the current files until they are purged. Cost: a purge reads the manifests of all versions once more.

**Tests.** `crates/gannet-cli/tests/regressions/purge/purge_omits_other_paths_with_the_content.py`, `path_with_purged_content_is_not_listed.py`.

**Second fix.** An edited copy from another epoch was still not named, since chunk boundaries are keyed by epoch. A purge now cuts the purged content again with the seed of each other file's manifest, and compares the digests of the chunks. It reads no data block of another file. Cost: it reads the purged content, and cuts and hashes up to 2 GiB, in which a byte counts once for each seed. Not found: a copy that keeps no whole chunk, or only chunks beyond that bound or of content that the device lacks.

**Its tests.** `crates/gannet-cli/tests/regressions/purge/purge_omits_other_paths_with_the_content.py --edited-in-later-epoch`, and that in `crates/gannet-content/src/matcher.rs`.
