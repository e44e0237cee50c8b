# sim13-3: An interrupted update left a part of a set on its old base

- **Found by** the directory simulation, in about 1 of 500 seeds.
- **How it showed.** After the next edit or deletion, every device had `roads.shp` without `roads.dbf`. The rows were in a conflict copy.
- **Cause.** A part whose content stays gets its new base only after the other parts are installed. A commit before the next checkout superseded two different saves.
- **Fix.** A commit gives such a part the base of the other parts, if that version has its content.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
