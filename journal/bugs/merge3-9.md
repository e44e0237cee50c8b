# merge3-9: A notice kept a purged record

- **Found by** the third independent tester of merging.
- **How it showed.** `status` printed it after the purge, and `state.sqlite` had its text.
- **Cause.** The notice of a save quotes records, and no purge changed it.
- **Fix.** The first checkout after any purge erases the quoted records of all earlier notices and truncates the log. The state database overwrites deleted bytes.
- **Test.** `crates/gannet-cli/tests/regressions/purge/notice_keeps_purged_record.py`
