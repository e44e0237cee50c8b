# record9-6: `verify` reports a version as lost after a home restore, although the relay holds it (open)

- **Found by** the independent tester of the core and the daemon, in one run of the load. A developer reduced it to the script.
- **How it showed.** A compacted device commits a copy of a colleague's file that is stored as a delta, and its home is then restored from an earlier backup. After complete syncs, `verify` reports the copy as lost, calls the store damaged and exits 1. Nothing is lost: the working file is intact, the relay holds the version, and the next sync fetches it and ends the report. It is a false report (HI-5, ST-5): `docs/specification/storage.md` says that a version written before a restore is no damage. Release 0.3.0, which does not check compacted versions, passes the script.
- **Cause.** The copy has the colleague's root, which this device did not name first, so `register_roots` does not make it unconfirmed. It becomes an ordinary released root, although this store never held its blocks. The copy makes the device its custodian, so `check_compacted_roots` takes the absent delta for a block that a compaction kept, and makes the root damaged.
- **Fix.** None was attempted. The store would have to tell a released root that it never held from one whose retained blocks it lost. A missing row in `lost_roots` suggests the first, but a rebuilt index lacks that row too, so relying on it could hide real damage.
- **Test.** `crates/gannet-cli/tests/regressions/faults/verify_reports_held_version_as_lost_after_home_restore.py`
