# sim13-7: On simulated Windows, a stale save dropped a colleague's row

- **Found by** the directory simulation, in 1 of about 7,500 seeds. A later change reshuffled the seeds, and seed 1167 showed it again only on a build of `72a462bc`.
- **How it showed.** A program loaded a received file, an update added a row, and the program saved its stale copy. The commit superseded the update, with no notice. It needs no database and no fault.
- **Cause.** The author's clock was ahead, so the mark of an unread file was an access time in the future, which a read on the simulated NTFS does not move back. The update took the loaded version for unread,
  and did not keep it as a base. Whether a real NTFS does that was not checked, but it delays such updates by up to an hour.
- **Fix.** On Windows an access time no longer drops a base. It still shows that an update is unread, where an error only makes a conflict. Cost: every update there is compared with the file that it replaces, as on a `noatime` mount.
- **Wrong guesses.** That the oracle asked more than content can show, and that recovery had marked a database as unread.
- **Test.** `testing/gannet-sim/tests/scenarios/saves.txt`
