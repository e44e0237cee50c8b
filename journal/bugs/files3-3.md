# files3-3: A shapefile that was deleted after a home restore returned as its .shp alone

- **Found by** the third independent tester of working files.
- **How it showed.** `restore` called the other parts outdated, and `--deleted-since` found nothing.
- **Cause.** A deletion that is committed before the exchange has a lower depth than the version that it supersedes.
- **Fix.** Both count a deletion as later than its versions. Not changed: if the lost home alone held the deleted version, its predecessor stays live, since nothing records what that version superseded.
- **Test.** `crates/gannet-cli/tests/regressions/custody/set_deleted_after_home_restore_returns_without_parts.py`
