# sim15-12: Power loss can show parts of two versions until the next command (open)

- **Found by** the simulation of file sets.
- **How it showed.** A user who moved the set before any command ran kept that mixture. Both versions are in the history.
- **Cause.** No flush orders the withdrawal of the main part, the renames of the others and its return. A file system with an ordered journal keeps that order anyway.
- **Not fixed.** It needs two further flushes for each set, or three phases for a whole batch, during which all its sets are absent. No call tells whether a file system keeps the order, so every device would pay.
- **Test.** `testing/gannet-sim/tests/scenarios/open_bugs.txt`
