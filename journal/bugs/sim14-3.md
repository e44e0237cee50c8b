# sim14-3: A file that was moved over an equal one left every directory

- **Found by** the directory simulation, in 1 of 2,000 seeds.
- **How it showed.** A colleague renamed a file whose old name was locked here, so both names existed. The user moved the new name over the old one. A checkout removed that as unedited, and the next commit deleted the other.
- **Cause.** A commit knows that such a file needs a version, but a checkout that ran first compared only its content.
- **Fix.** A file that has the inode and size of another record counts as an uncommitted edit. Cost: one pass over the records, in a batch that meets a replaced file.
- **Limit.** It needs lasting inode numbers, and a rename instead of a copy and a deletion. The content is in the history in any case.
- **Test.** `testing/gannet-sim/tests/scenarios/saves.txt`
