# sim13-6: A save after an interrupted update of a file set split that update

- **Found by** the directory simulation, in 1 of about 1,450 seeds.
- **How it showed.** Power failed between the renames of `e.dbf` and `e.shp`, and a user saved both before the next command. The update's `e.shp` became a conflict copy without a `.dbf`.
- **Cause.** Recovery recorded the new base for the renamed part, and the edited part kept the old one. The commit superseded only half of the update. The first guess, that recovery had missed the rename, was wrong.
- **Fix.** A commit gives all parts one base. If some part never had the newest version's content, that is the older base, so the whole update stays as a conflict.
- **Limit.** On FAT, whose inode numbers do not last, a staged file that power loss tore cannot be told from a displaced edit once the user has replaced its destination. It is kept under a conflict name, as an extra file.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
