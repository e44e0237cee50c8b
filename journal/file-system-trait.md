# The file system trait, and the simulated file systems

**Problem.** The directory simulation ran the pure rules against a second, hand-written working directory. The code that reads, renames and flushes, where the data losses were, ran only in scripts, on one
Linux file system, with a crash at chosen points and no power loss.

**Design.** `gannet_platform::vfs` has three traits (`FileSystem`, `DirectoryHandle`, `FileHandle`). A process-wide mount table maps a path to its file system, so call sites keep their paths and
`Workdir` has no type parameter. With nothing mounted, a call costs one atomic load and a virtual call more. No build before the trait was timed against one after it. `crates/gannet-workdir/clippy.toml`
forbids `std::fs` there; the merge store and the views are exempt, because they are in the home.

`testing/gannet-memfs` implements the traits in memory. A power loss keeps what was flushed and a random part of the rest, in sectors of 512 bytes, and each directory change only with those that it
depends on. A failed flush drops the pages that it failed to write. One test compares random calls with the real Linux file system.

**SQLite loses power too.** A VFS puts the state database and the users' databases on the simulated disk. Treating a transaction as atomic and durable would have been simpler, but the order between the
journal's flush and a rename is exactly what has to be checked, and the state is flushed only at chosen transactions.

**Determinism.** Each seed runs on a pool of one thread, and on Linux the simulator interposes `getrandom` and `clock_gettime`. Any change of the sequence of calls reshuffles all seeds, so a bug is kept as
a scenario (`testing/gannet-sim/tests/scenarios`), which tries every fault point, and not as a seed.

## Sources of the profiles

| Behavior | Source |
|---|---|
| A flush of a file does not cover its directory entry | Linux, fsync(2) |
| On macOS `fsync` reaches only the drive's cache, which may reorder; `F_FULLFSYNC` empties it | macOS, fsync(2) |
| SQLite flushes a directory without `F_FULLFSYNC` | `unixSync` and `unixDelete` in its source |
| On FAT the ctime is the mtime, in steps of 2 s, and the access time is a date | Linux, `fs/fat/misc.c` |
| NTFS keeps an exact access time in memory, and delays only its write | Microsoft's `fsutil behavior` |
| macOS updates access times as `relatime` does, unless mounted with `MNT_STRICTATIME` | macOS, mount(2) |

The other values (clock ticks, inode reuse, NTFS's ordered journal, sharing violations, the flags of NFS renames, case folding by `to_lowercase`) are unverified. Nothing here ran on a real Mac or on Windows.

**Not simulated:** targets of symbolic links, permissions, mounts, the release of POSIX locks by any `close`, power loss in the home (`disk-faults.md` has that), FAT entries that point to freed clusters,
and a user's save that is half written when the scan reads it.

## What it found

`bugs/sim13-*.md` and `sim14-*.md`, in about 20,000 seeds, and later `sim15-*.md`. It also reached `bugs/flush13-1.md`, which had just been seen on Btrfs.

Leads that remain:
- On FAT with a sender's clock ahead, and once on Windows after a race, a database's own WAL is reported as foreign. Nothing is lost, but updates wait until a program opens and closes the database.
- A commit that races with the deletion of a file set can publish half of the deletion, until the next commit.
- Three violations were seen once each and not explained before the seeds changed: a set with parts of two saves, a directory that differed from its tree while SQLite's checkpoint thread still ran, and
  an edit that no user made (before the fix of `flush13-1`).

### Open violations

[The recovery of file sets](file-sets.md#recovery) has the later sweeps. `tests/scenarios/open_bugs.txt` has a scenario for each open bug that they found, and the FAT profile also reaches [known-B3](bugs/known-B3.md).
After the classification of sets, the ordinary seeds 10,000 to 12,999 and 20,000 to 22,999 had no violation, and 1 of 1,000 others showed [sim15-9](bugs/sim15-9.md). With all fixes, 60,000 to 62,999 have none.

## Planted faults

`gannet-sim --bin mutations directories: scenarios:` has 35 faults, 18 for seeds and 17 for scenarios. Each was caught, in several runs between `f41b9c8f` and `878208da`. The tool first runs each checker without a fault,
so no unrelated violation counts, and it names the scenario that must fail. That first run found [sim14-6](bugs/sim14-6.md).

- **Open databases.** After each update of a database with a connection, every key that it has used must still name its observation. In 30% of the seeds most cells of all rows are equal and no user replaces a database,
  so that only the history shows a reused key. The comparison of rows had hidden the fault in that rule. Seeds 156 and 27 catch the two faults.
- **Stale saves.** The seeds of CI must include a stale save, an ambiguous one and a refused deletion. The old model also counted intermediate versions, rewritten plain files and saves that the recorded changes accept.
  The real code does not report those.
- **Weaker than before.** Giving the plain name to the highest version now first shows as a lost record. It did not exceed the bound on live versions in 400 seeds, so no planted fault shows that this check can fail.

## Wrong guesses

- That one thread per seed gives determinism. The state database's background checkpoint started on nearly full disks.
- That NTFS updates an access time once an hour. That is only the delay of the write.
- That the oracle could treat every name that returns after a power loss as Gannet's fault. Users' lock files, files created and deleted without a flush, and a WAL whose name was never durable all do that.
- That scenarios would be faster than the regression scripts. Of 42 scripts that need no real process, nearly all take 1 to 2 s (the slowest 24, 8, 6 and 6 s), and a scenario that tries every fault
  point on every profile costs more. No script was deleted: the scenarios add coverage, and save no time.
