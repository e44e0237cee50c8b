# sim14-8: A new set that was edited after power loss lost its unchanged part

- **Found by** the directory simulation, in 1 of 3,000 seeds.
- **How it showed.** Power failed after a set's renames. The user corrected its table, and the next command removed the `.shp`.
- **Cause.** Recovery could not tell the table's rename from a staged file that was lost, so it undid the other parts.
- **Fix.** If such a part has been saved since, recovery changes nothing, and the old records make the whole set a concurrent version.
  The scenario found a second case: a user's own new set, of which one part equals the update's and so got its base. A part without a record now leaves the whole set without a base, if that version wrote it, also if it is the main part.
- **Rejected.** Taking one finished rename as proof of all. A user's own save can have the update's `.shx`.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
