# A restored directory had its earlier deletions

- **How it showed.** A file that was deleted a day before its directory came back with it.
- **Cause.** A daemon may commit one recursive deletion in several steps, so the page restored every deletion below an absent path.
- **Fix.** `find_last_deletion` takes the consecutive deleting commits, with the interval that already joins them in a notice. The result names the number of earlier deletions. `gannet restore DIRECTORY` keeps its documented meaning, and `--deleted-since` is its exact form.
- **Test.** `crates/gannet-cli/tests/regressions/page/restored_directory_has_earlier_deletion.py`
