# files3-2: After `evict '*.shp'`, a later shapefile arrived without that part

- **Found by** the third independent tester of working files.
- **How it showed.** Two of three parts were checked out, with the verdict `safe`.
- **Cause.** Only pinning rules extended to a set.
- **Fix.** The last rule that matches any existing part decides for the set. A set of which some part is checked out is completed.
- **Test.** `crates/gannet-cli/tests/regressions/files/unpinned_extension_splits_later_set.py`
