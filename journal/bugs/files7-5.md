# files7-5: Independent readings count as a rounded conversion (open)

- **Found by** the seventh independent tester of working files.
- **How it showed.** One member replaced 400 temperatures with the next month's, and another appended a record. The merge was refused: "multiplied its values by one factor". No row is lost.
- **Cause.** The fix of [merge2-6](merge2-6.md) compares unpaired numbers as multisets within one rounding step. Two dense samples of one shape pass that test.
- **Not fixed.** Whenever the test passes, a second history gives the same column: multiply most numbers by that factor, round and reorder them, and replace the rest. Only another threshold could tell the two apart. Undoing the fix would merge a record in the old unit with no question, which is worse than a conflict.
- **Test.** Expected to fail: `crates/gannet-cli/tests/regressions/merge/independent_readings_count_as_rounded_conversion.py`
