# files-10: `pin '*.tab'` fetched every .dat, .map and .id file

- **Found by** the independent tester of working files.
- **How it showed.** A sonar file with no .tab beside it was downloaded.
- **Cause.** Rules were matched against parts that need not exist.
- **Fix.** Only the existing parts of a set with a main part count, with or without a working directory. A change of one part has the others examined again, since it may select them ([network7-4](network7-4.md)).
- **Tests.** In `crates/gannet-cli/tests/regressions/files/`: `pin_selects_unrelated_extensions.py`, `pin_without_directory_selects_unrelated_extensions.py` and `pin_fetches_part_whose_main_part_arrives_later.py`.
