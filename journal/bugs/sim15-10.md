# sim15-10: An undo replaced a saved part that equalled the update

- **Found by** the simulation of file sets.
- **How it showed.** A save during an update blocked the main part. The undo put the old table beside the user's `.shp`.
- **Cause.** It recognized its own file by content alone.
- **Fix.** It also compares the modification time.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
