# sim15-7: The deletion of a former conflict copy of a set left its unchanged part

- **Found by** the simulation of file sets.
- **How it showed.** A colleague's edit had made ordinary files of the copy, and power failed during their checkout. After the user deleted both parts, the `.shp` returned.
- **Cause.** The unchanged part's record still named the path that the copy came from, where the newest version of the set was looked up.
- **Fix.** It is also looked up under the part's own path.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
