# One read error during a merge was cached as a refusal

- **Found by:** the independent tester of faults in merged files.
- **How it showed:** after one `EIO` on a temporary file, a GeoPackage stayed in conflict on that device, as "malformed".
- **Cause:** SQLite converts `SQLITE_IOERR_CORRUPTFS` to `SQLITE_CORRUPT`, so the error code does not tell a failed read from damage.
- **Fix:** such a refusal names both causes, and is retried like a timeout: at once, then with exponential backoff. Cost: a database that is really damaged is merged again at those intervals.
- **Tests:** `merge/read_error_refuses_merge_permanently.py`.
