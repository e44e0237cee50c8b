# sim14-9: A save that kept a received file's times counted as unread

- **Found by** the directory simulation, in 1 of 3,000 seeds, where a save fell into the clock tick of the version that it replaced. A program that restores both times does the same.
- **How it showed.** After the next update, a further save from that buffer dropped the colleagues' rows with no notice.
- **Cause.** The file still had the access time that marks it as unread, so the update did not keep the saved version as a base.
- **Fix.** The commit of other content under the recorded mtime removes the mark. That changes the ctime, so the next commit hashes the file once more.
- **Limit.** A kill between the operation and that call leaves the mark.
- **Test.** `testing/gannet-sim/tests/scenarios/saves.txt`
