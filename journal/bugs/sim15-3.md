# sim15-3: Power loss on FAT left one part of a removed set

- **Found by** the simulation of file sets.
- **How it showed.** The `.dbf` stayed alone until the next checkout.
- **Cause.** Half of a rename left the part with both names, so its removal could not be repeated, and the removed main part had neither.
- **Fix.** Recovery empties the slot first.
- **Test.** `testing/gannet-sim/tests/scenarios/file_sets.txt`
