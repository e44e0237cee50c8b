# sim15-16: Deleting a set superseded an unread update of its table

- **Found by** the simulation of file sets.
- **How it showed.** With no fault. The user had read an earlier update of both parts, and the later one changed only the table.
- **Cause.** The read of any part counted for the whole set.
- **Fix.** It counts only for the parts that the same update replaced.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
