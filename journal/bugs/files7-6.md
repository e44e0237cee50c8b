# files7-6: One new file made a catch-up over many deletions ten times as slow

- **Found by** the seventh independent tester of working files.
- **How it showed.** A sync of 1,500 deletions took 5 s of CPU time instead of 0.5 s.
- **Cause.** For each deletion, `RenameTracer::load_operation` went on after its match, and decoded the large operation that had created the path.
- **Fix.** The search ends at its match, and the deletions are loaded in one pass over their segments.
- **Test.** `crates/gannet-cli/tests/regressions/merge/deletions_beside_new_file_slow_catch_up.py`
