# input6-9: A bundle with a damaged repository id blocks the intact bundle

**Found by** the independent tester of inputs from other members.

**How it showed.** After `bundle apply` had failed on a flipped bit in the header's id, the intact bundle was refused as foreign in that directory.

**Cause.** The join registered the id before any operation confirmed it, and kept it after the error.

**Fix.** A failed join leaves the repository if it has no operation and no remote. `bundle apply` does the same for such a repository in its own directory if the bundle has another id, which repairs what 0.3.0 or a crash left.

**Tests.** `crates/gannet-cli/tests/regressions/bundles/damaged_bundle_header_blocks_intact_bundle.py`, also with `--released`.
