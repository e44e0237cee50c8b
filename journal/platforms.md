# Platforms

## Problem

The product compiled only for Unix, with system calls in seven crates. The users' laptops run Windows and macOS.

## Decisions

**One crate, two modules with the same names.** A trait would have needed a type parameter or dynamic dispatch in every
caller, for a choice that is made at compile time. The Linux code moved with the same system calls; its speed was not measured again.

**Directory handles on Windows.** cap-primitives opens relative to a handle, and is used for that. Its rename, delete and
mkdir strip `\\?\` from the handle's path, which by its source turns a network share into the relative path `UNC\server`.
Those calls therefore take a verbatim path, which is pinned by holding each ancestor open without `FILE_SHARE_DELETE`.
The cost appeared in two fault tests: a cached handle kept an emptied directory from being removed, and the next
commit recorded it as the user's. Caches are now dropped before a removal.

**Replacement.** `ReplaceFileW` is two renames, so a crash between them would read as a deletion. A POSIX-style rename
replaces a file that a program has open. A hard link followed by `MoveFileExW` is atomic and fails if the file is open.
It could [destroy a save](#a-save-during-a-replacement), and was replaced.

**Locks.** `File::lock` is mandatory on Windows, and would stop readers of a pack that is being appended to. Wine does
not show this. One byte at offset 2^62 is locked instead. Unix calls `flock` directly, since `File::lock` is unsupported on Android.

**Open files.** An open that denies writers detects one, but is not harmless as a lease is: an application's open fails
instead of waiting, which a test that reopens its file constantly hit in one of three runs. The flush of a committed file was worse: it held
write access for a whole fsync, and a logger usually shares only reading. Any probe that succeeds conflicts in both directions, so no
choice of access and share mode is harmless. Both now use `FILE_OPEN_REQUIRING_OPLOCK` and a Read-Handle oplock, with which a conflicting open waits.
A second handle that holds the oplock for the probe would deadlock, since a probe that meets a writer waits for that oplock.
`FileProcessIdsUsingFileInformation` tells no access mode. Wine has no oplocks, so only the fallback has run: it asks nothing,
except about databases, on the [wrong assumption](#the-read-only-database) that SQLite repeats an open after a sharing violation. Reads hold no oplock: that needs an asynchronous handle.

**SQLite.** Updating an open database failed with an I/O error under Wine. The first guess, the WAL's shared memory, was
wrong: a trace showed that the application's connection keeps its rollback journal open, so ours could not delete it.
Ours now truncates a journal that exists.

**UDP.** quinn-udp cannot configure an IPv4 socket under Wine. Falling back to TCP would have left UDP untested, so the
socket falls back to plain sends and receives.

**Unicode.** Normalizing paths in the repository would change stored names. The table that already restores the letter
case on FAT restores the tracked normalization form on Apple's systems.

**Pinning directories on Windows.** Calls that take a path need it to stay valid, so every open directory first denied deletion.
A scan then made a user's deletion of a directory fail with a sharing violation (two daemon tests under Wine). Handle-relative renames
and links would remove the need, but are more unsafe code that Wine cannot vouch for. Instead, listings and flushes use the handle, and a
directory is pinned at its first call that takes a path, after a check that its name still leads to it. Two wrong guesses: `read_dir`
is no alternative, since it takes a path; and restarting a listing on one handle returned the old names under Wine, so each listing reopens it.

## Testing

All times are from a machine with a load of 60 to 170 on 32 cores.

- One `wineserver` thread handles every file operation, and ran at 100% with 8 tests. Each test slot now has its own prefix.
- Zig supplies musl, libunwind and the macOS headers, so there is no sysroot to assemble.
- Unoptimized builds are the cheapest to make, but a command then takes about 1 s of CPU under qemu before it does any work.
  Four rounds with files of up to 300 kB took 341 s.

- A 15-line C program showed that the missed write below a renamed directory is Wine's: `ReadDirectoryChangesW` reported it under the old name.
- The working directory's unit tests, with `TMPDIR` on FUSE mounts: 80 of 84 pass on NTFS and 76 on exFAT. `docs/platforms.md` has the causes.
  One was a false conflict on an open database, in about half of the runs; it passed 9 of 9 after the unread mark was changed. A later run on exFAT passed 81 of 86.

**Times on exfat-fuse.** Two failures there had been filed as limits of exFAT: a lock file dated 1970 that still delayed an update, and a
database whose mtime was one second off. `touch -m` showed the cause: the mount ignores a request that sets only one timestamp, so no
checked-out file had its version's mtime. Both times are now set. That made a third test fail, which had passed only because its own
request was ignored: exFAT's ctime equals its mtime, so a rewrite that restores the mtime cannot be seen.
With 32 test threads on each single-threaded FUSE server, at a load of 200, the test of growing files failed once: it found all files committed, as
they are after a pause of 2 seconds. It passed alone, and the script uses 4 threads.

**Applications under Wine.** conda-forge had a Windows build of SQLite, but none of GDAL or SQLCipher was available. The test stays a Linux program, because it needs
the link emulator, and starts Windows programs through `wine`. In the first run a client reached the host's network instead of the emulator's:
`wineserver` creates every socket, and it had been started outside the namespace. The test now starts it, and fails if one is running.

**A deleted journal.** Seeds 2 and 3 of that test gave the shell an I/O error. With `gannet commit` in a loop, 12 of 1,500 inserts were rolled back: our handle
permitted deletion, so the journal kept its name after the deletion that commits, and SQLite took it for a hot journal. Side files are now opened without
`FILE_SHARE_DELETE`, as SQLite opens them. All 1,500 rows then remained, with 18 retries of 25 ms.

**The journal again.** That fix was incomplete, and one passing repeat had hidden it. These runs had 10 or 14 seeds at once, and SQLite's error log.

| Build | Runs | Journal rolled back | Other failures |
|---|---|---|---|
| f2772cf | 10 | 5, of which one lost two rows with no error | 2 refused saves in LibreOffice, 1 unreadable version |
| The same, with notify patched not to call `fs::metadata` on a created file | 20 | 0 | 1 refused save, 1 database opened read-only |
| 97c805c | 10 | 3 | 1 unreadable version, of the shapefile |
| 97c805c, with the shell in `TRUNCATE` mode | 14 | 0 | None, but one run ended with a conflict copy of only the `.dbf` |
| 97c805c, editing only the shapefile and GeoJSON | 14 | | 1 lost GeoJSON record |

- The remaining handle is notify's. A C program showed that Wine 8 opens a file whose deletion is pending, where the documentation of `DeleteFile` promises
  `ERROR_ACCESS_DENIED`. So Windows should not roll back, but nothing has run there. notify's extended information avoids the open but needs `ReadDirectoryChangesExW`,
  masking creations would miss moved files, and a watcher of our own would be unsafe code for a fault of the emulator. The product and the test's workload are unchanged.
- Lock files were checked only before an update was staged, so a document that was opened meanwhile was replaced. They are now checked before the rename too,
  and no save was refused in the 24 later runs. A review found, by reading, that a lock is still missed between that check and the rename, or if it appears over 10 minutes
  into staging and has no open handle; and that a synced file with a lock's name can delay an update by one checkout.
- The lone `.dbf` was the unedited old part. If a set's update failed and one part could not be put back, that part was saved as a conflict copy. A unit test reproduces this,
  and it is fixed. That it also caused the two unreadable versions is inferred. Wrong guesses: a merge that removes a copy during the check, an interrupted commit, and adoption of equal parts.
- SQLite opens a database read-only once its retries end. The probable cause is a stall while Gannet denied writers; that was not traced.
- The GeoJSON record is undiagnosed. Wine cannot see that the Linux GDAL has the file open, and a replacement on Windows relies on that.

All tests under Wine at 1d36957, under load: 578 passed, 45 were skipped, and `round_trips::append_takes_one_round_trip_and_a_thousand_missed_ones_two` failed.

**Build time.** A clean `cargo run --release -- demo`, with downloads on 32 idle cores, took 134, 138 and 133 s. With SQLite at optimization level 2 it takes
117, 115 and 121 s. The effect on run time was not measured.

**Fixed ports.** Two mirror tests failed under Wine because each relay served metrics on port 9464, and only Linux gives each its own loopback address.

## The failures of the test with applications

### The watcher

| Option | Verdict |
|---|---|
| notify 9's extended information | It needs NTFS and `ReadDirectoryChangesExW`. Wine 8 lacks the call, and FAT would keep the open. |
| notify 8.2 | Its source reports no overflow on Windows, and it has no event mask. |
| `ReadDirectoryChangesW` in `gannet-platform`, behind notify's trait | Chosen. It shares the parser of directory listings. |

`watcher_keeps_no_deleted_file` failed 5 of 5 runs with notify's backend, within the first 27 of 2,000 journals. The daemon's own handler also opened a file:
`symlink_metadata` of a side file's database. That and the check of lock files now call `GetFileAttributesExW`. Two rare opens of side files still permitted
deletion: that of a cloud placeholder, and the check for a short name.

With either backend, Wine 8 reported nothing in a subdirectory that existed before the watch, so the new test writes in the root.

### The read-only database

The guess of a stall was wrong. `winOpen` asks after its first failure whether the file exists, and if so opens it read-only, with no retry. Every successful probe
for connections could cause that, and so could the handle that wrote the header, on any Windows. Beside 60 commits of a touched database, 2 of 10,389 opens
were read-only before the change, and 0 of 9,806 after it.

- Questions that only choose a faster path now use the probe with an oplock, or get no answer.
- The probe without an oplock comes last: once an update is known to reuse keys, before a rename, and before a header is written.
- The header is written through a handle that permits everything, under SQLite's pending byte.

Not writing the header without oplocks would remove one more probe, but three tests showed its cost: the files of two devices never become identical.

### The GeoJSON record

The test assumed that GDAL holds this format in a buffer. `strace` shows that it keeps the file open and appends through that descriptor, until a feature is removed.
An update between an open and an append gave:

| Gannet | GDAL | The appended record |
|---|---|---|
| Linux | Linux | Kept: the lease shows the descriptor |
| Windows, under Wine | Linux | Lost in the replaced file |
| Windows, under Wine | Windows, under Wine | Kept: the share mode shows the handle |

The test had the second pair. That this caused the failed run is inferred, since that run was not traced. pyogrio's wheel has a Windows build of GDAL, so the devices
under Wine now use that, and edit the GeoPackage and the shapefile too. By the same mechanism the record would be lost wherever Gannet cannot see a descriptor:
on macOS, and on Linux without leases.

### A save during a replacement

Reading the code for other causes found one: a save that is renamed into place between the hard link and the replacing rename is destroyed, and the second check
sees only the linked old file. A thread that timed its rename to hit `Directory::exchange` lost:

| File system | Saves lost | Median time of the call, under load |
|---|---|---|
| Linux with `RENAME_EXCHANGE` | 0 of 1,000 | 0.03 ms |
| Wine | 74 of 1,000 | 2.1 ms |
| Linux on exfat-fuse | 95 of 1,000 | 3.5 ms |

Windows now renames the old file away through an exclusive handle, and then moves the new one in without replacing. Recovery handles a crash between the two, which had been the
reason against `ReplaceFileW`. The cost is an instant without the file. A program that creates it then makes a conflict, which loses nothing.

Linux [followed later](#linux-without-an-exchange).

### Results

Up to eight runs at once, each with its own seed, at a load of 75 to 290 on 32 cores.

| Build | Runs | Failures |
|---|---|---|
| With the watcher, the Windows GDAL and the database probes, writing no header without oplocks | 29 | None |
| With the header and the two renames | 6 | None |
| The same after the split of the library | 32 | 1: before the first turn, `export-history` exited with status 66 and no output |

Gannet has no status 66, which is the low byte of `STATUS_DLL_INIT_FAILED`. 893 starts of `gannet --version` did not reproduce it. At the same load, a run of all tests under Wine, stopped
after 282, had one failure: `CreateProcess` returned `ERROR_INTERNAL_ERROR`.

## Linux without an exchange

Neither ntfs-3g nor exfat-fuse has `RENAME_EXCHANGE` or `RENAME_NOREPLACE`. The second seems to work on an existing target, because the kernel
returns `EEXIST` itself. Both have `O_EXCL`, which would show a partial file. Only ntfs-3g has `link`. NFS was not tested.

A C prototype swept 1,000 saves over 0.7 ms around the start of each sequence, once, on a loaded machine. Saves lost:

| Sequence | Mount | By rename | In place |
|---|---|---|---|
| Link the target, rename over it (the old code) | ntfs-3g | 503 | 0 |
| **Rename it away, link the new file** | ntfs-3g | 0 | 0 |
| Open the target, rename over it (the old code) | exfat-fuse | 558 | 0 |
| Rename it away, check, rename | exfat-fuse | 48 | 13 |
| The same, with inotify as the last check | exfat-fuse | 64 | 30 |
| Open, compare the inode number, rename | exfat-fuse | 426 | |
| **Open, wait for the directory's lock, compare, rename** | exfat-fuse | 5 | 0 |

With hard links, Windows' sequence and its recovery now serve. Recovery has one more state, between `link` and `unlink`. A working file is
never moved by that pair, since the `unlink` could remove a save.

The plan was to use that sequence on exfat-fuse too. But a check for an absent name is a request to the server, during which saves queue on the
directory's lock and then run just before the rename. A check of a present name is answered from the kernel's cache. Alone it gains little, since
it misses a rename in progress. `unlink("name/")`, which Linux always rejects, waits for that one.

The prototype read its descriptor after the save had ended. The product copied at once, so on exfat-fuse it lost 62 to 92 of 1,000 saves in place, with the old
sequence and the new. An unlinked file cannot get its name back, so the copy now waits until the lease shows no writer, for at most 5 seconds.

The product's calls, with 1,000 saves swept over 1 ms, three runs each at a load of about 50:

| Saves lost | ntfs-3g before | After | exfat-fuse before | After |
|---|---|---|---|---|
| By rename, during `exchange` | 74, 112, 107 | 0, 0, 0 | 78, 113, 189 | 1, 6, 4 |
| In place, during `exchange` | 0, 0, 0 | 0, 0, 0 | 92, 81, 67 | 0, 0, 0 |
| By rename, during the creation of that path | 20, 70, 34 | 0, 0, 0 | 44, 34, 53 | 39, 39, 36 |

On ntfs-3g a lease does not see a descriptor of another link to the file, so a writer is invisible once its file was put back.
`gannet-platform`'s test `concurrent_saves` injects a save before each system call.

## Not done

Open-file detection on macOS, extended attributes on macOS, alternate data streams, and notifications between processes on Windows.

## Runs under Wine on an overloaded machine

The build is unoptimized. On an overloaded machine, `relay::bandwidth_limits_bound_the_bytes_of_a_timed_sync` and
`round_trips::append_takes_one_round_trip_and_a_thousand_missed_ones_two` have exceeded their timeouts.

With `GANNET_SOAK_SEED` from 1 to 32, eight at once on an overloaded machine, 31 runs passed. In the other, a command exited with
status 66 and no output, probably in Wine's loader.
