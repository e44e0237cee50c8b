# files2-4: A save that equaled a colleague's superseded version was overwritten

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** Alice saved "approved" over "pending" while Bob had committed "approved" and then "rejected". Her file became "rejected", with no conflict.
- **Cause.** The fix of reports-10 adopted any superseded descendant of the base. A restored directory and this save have the same bytes, but the version of a restored edit was written by this device.
- **Fix.** Only this device's own versions are adopted. Cost: a directory that is restored under another device key commits such an edit again, as in 0.3.0.
- **Test.** `crates/gannet-cli/tests/regressions/saves/save_equal_to_superseded_version_is_overwritten.py`
