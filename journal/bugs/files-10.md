# files-10: `pin '*.tab'` fetched every .dat, .map and .id file

- **Found by** the independent tester of working files.
- **How it showed.** A sonar file with no .tab beside it was downloaded.
- **Cause.** Rules were matched against parts that need not exist.
- **Fix.** With a working directory, only the existing parts of a set with a main part count. A repository without one still fetches such files.
- **Test.** `crates/gannet-cli/tests/regressions/files/pin_selects_unrelated_extensions.py`
- **Still open.** Without a working directory, `pin '*.tab'` also fetches unrelated files with the extensions of its set, such as .dat. Expected to fail: `crates/gannet-cli/tests/regressions/files/pin_without_directory_selects_unrelated_extensions.py`.
