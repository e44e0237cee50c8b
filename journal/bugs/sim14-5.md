# sim14-5: Power loss repeated the commit of a file that equals its conflict copy

- **Found by** the directory simulation, in 1 of 4,000 seeds.
- **How it showed.** The next commit wrote the same content again. Nothing was lost.
- **Cause.** Recovery looked for the new version among those that no file holds. Equal versions form one entry, which the copy held.
- **Fix.** It also looks among this device's own versions since the journal.
- **Test.** `testing/gannet-sim/tests/scenarios/crashes.txt`
