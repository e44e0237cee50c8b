# operator-6: One read-only volume stopped nearly all uploads

**Found by** the independent tester of the operator's tools.

**Symptom.** Ten of ten syncs failed, with nothing in the log, and `--repair` failed too.

**Cause.** A writer never tried a second volume.

**Fix.** It does. A volume whose write has failed is logged, and the others are preferred for a minute. A repair skips read-only packs.

**Test.** `crates/gannet-cli/tests/regressions/relay/read_only_volume_blocks_uploads.py`
