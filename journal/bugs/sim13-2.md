# sim13-2: A failed flush of one part split a file set

- **Found by** the directory simulation.
- **How it showed.** Every device got a conflict copy of a shapefile's table without its geometry.
- **Cause.** Only the part whose flush failed lost its record, so the next save committed the parts against different bases.
- **Fix.** The records of a set are suspended together, and are resumed only if all parts are intact.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
