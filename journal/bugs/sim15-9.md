# sim15-9: Power loss repeated the commit of a stale save

- **Found by** the directory simulation, with seed 915000966.
- **How it showed.** The next commit wrote the same content again. Nothing was lost.
- **Cause.** Recovery found the merge first, which had the save's content and includes the old base, and so took the commit for unwritten.
- **Fix.** It skips such a merge, and finds the version among its members.
- **Test.** `testing/gannet-sim/tests/scenarios/crashes.txt`
