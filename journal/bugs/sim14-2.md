# sim14-2: A conflict copy stayed absent after an interrupted checkout

- **Found by** the directory simulation, in 2 of 2,000 seeds.
- **How it showed.** A checkout removed a copy and stopped before it gave that version the plain name. A new file under that name then renewed the conflict, and the device never showed the colleague's version.
- **Cause.** The mirror image of [sim13-1](sim13-1.md): the copy was in the tree at both cursors, so no list of changed paths had it.
- **Fix.** A removed copy stays pending too, unless the same transaction stores the cursor.
- **Test.** `testing/gannet-sim/tests/scenarios/crashes.txt`
