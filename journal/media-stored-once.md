# Received media is stored once

**Problem.** A clone wrote each photograph into a pack and then into the working directory, and kept both. `compact` frees the first copy, but a compacted device serves no peer that connects to it, and five open bugs concern such a device after a restore of its home.

| Option | Verdict |
|---|---|
| Compact each photograph after its checkout | Rejected. It still writes 2.0 bytes per byte, a received rename rebuilds the blocks, a deletion removes the only copy, and every user gets those bugs |
| Hold blocks in memory until the checkout | Rejected. Other processes would not see them, and a kill would lose a long download |
| A block location in the working file, by its path | Rejected. Every rename, deletion and save would have to update it first |
| Decrypt into a file in the home, and make the working file a hard link of it | Built first, and then [replaced by a clone](#from-a-hard-link-to-a-clone). The sections before that one describe it |

The link is what keeps the rest simple. The path in the home never changes, so the root stays *complete*, and the block engine, sites, bundles, `cat` and `export` are unchanged.
A deletion or a save by rename leaves the bytes where blocks would be, and a backup of the home has them. Only a write in place destroys them, and each read detects that by the block's id.

## Results

A clone of photographs of 1 to 4.4 MB on 2 cores, on ext4 and a loaded machine. Single runs, and every file was compared. Written bytes are the kernel's count for the process.

| Photographs | Written per byte | Kept per byte | CPU s |
|---|---|---|---|
| 20 | 2.07 → 1.07 | 2.04 → 1.03 | 0.19 → 0.20 |
| 200 | 2.03 → 1.03 | 2.01 → 1.01 | 1.85 → 1.34 |
| 200, by a daemon | → 1.03 | → 1.02 | → 1.4 |
| 1,000 | 2.03 → 1.04 | 2.00 → 1.01 | 7.0 → 5.5 |

The goal was 1.1. In a run of the main job with 29 daemons, the camps' devices linked their received photographs too.
`stored_once.rs` passed once with a power loss at every call of a download; by default it tries every 17th.

## Costs and limits

- **An edit in place** leaves the previous version only on other holders. The device acknowledges the root before that, as a device does before an eviction.
- **A local rename or copy** makes the device a custodian, which writes the blocks after all.
- **Deleting the working file frees nothing** until `evict`. The total is never more than before.
- **Copying a backup over the home** writes the working files too, and undoes an uncommitted edit in place. Only the manual guards against that.
- **Stored twice:** an update of an existing file, anything under 1 MiB, a file that comes from a neighbour before a relay holds it, a home on another file system, FAT, and Windows, whose link counts are not read. macOS was not run.
- **A claim to a remote** costs a `stat` of each linked file of the repository, which is not measured. It detects an edit by the modification time, so one that restores that time is found only by a read or `verify`. `touch` makes a file stored twice.
- The budget of disk space still counts a wanted file twice.

## Wrong guesses and failures

- A streamed manifest is written while the wants are computed, so each missed the other, and some photographs were stored twice. Both now write first and look afterwards.
- Removing the home's link changes the working file's ctime, so a commit skipped an edited photograph as being written. The link now goes once the commit has read its files.
- Power loss tears an unflushed plain file, and the sync that found this ended without the file. It now computes the wants again, once.
- Moving a base into a pack needed space that a full disk lacked. Such an edit is now committed without a base.
- The link count seemed to tell an edit from damage ([media14-2](bugs/media14-2.md)), and seemed to exclude an unread link ([media14-1](bugs/media14-1.md)).
- A review found four more faults, all from treating a former working file as the store's own. A root that shared blocks with an overwritten file stayed complete. An overwritten version was claimed to a peer. An equal file inherited the mode and owner of a deleted one. A purge left content that had been written into another root's file.
  Now a loss rechecks the other roots, a file is linked once, and claims and erasures first replace modified files by their intact blocks. An erasure does that for unlinked files too.

## From a hard link to a clone

**Problem.** The link made two files of one inode, and a program that wrote either changed both. Scripts showed five effects, all on the build with links:

| A user | Result |
|---|---|
| Copies a backup over the home with `cp -Rp` | An uncommitted edit of a photograph is undone ([media14-3](bugs/media14-3.md)) |
| The same, with a backup that has a partial download | The truncated photograph is committed, and reaches every device |
| Runs `chmod -R 700` on the home | The photograph becomes executable on every device |
| Edits in place and restores the modification time | The device acknowledges a version that it lacks ([media14-4](bugs/media14-4.md)) |
| Edits in place after the author's `evict --trust-device` | The last copy outside the relay is gone |

| Option | Verdict |
|---|---|
| Compare the ctime before each claim | Rejected. It ends only the fourth |
| Give the link a name that no backup has | Impossible. No Gannet process need run between the backup, the edit and the restore, so the name stays |
| Keep the link in `.gannet/` | Rejected, not built. A copy of the working directory, as for a new device, would have twice the bytes, and deleted photographs. The last two stay |
| No name in the home: refer to the working file by its path | Not built. It is the only design that keeps 1.0 on ext4 and ends the first three. The last stays unless such a root is never acknowledged, a deleted photograph cannot be restored offline, and every rename, update and deletion by a checkout must first move the reference |
| A copy-on-write clone where the file system has one, and blocks elsewhere | Chosen. All five end by construction. [The specification](../docs/specification/storage.md#plain-files) has the steps |

The clone also removed the `stat` of every linked file before a claim, the discounting of the home's link in the proof of an unread update, and the deferred removal of links.

200 photographs of 1 to 4.4 MB on 2 cores of a loaded machine, on a loop device in memory, without LTO. Single runs, and every file was compared. Written bytes are the device's count, and kept ones are from `statfs`.

| File system | Written per byte: link → clone | Kept per byte | CPU s |
|---|---|---|---|
| Btrfs | 1.07 → 1.07 | 1.02 → 1.02 | 1.8 → 1.8 |
| XFS | 1.04 → 1.03 | 1.46 → 1.02 | 1.4 → 1.3 to 1.9 |
| ext4 | 1.05 → **2.04** | 1.01 → **2.00** | 1.2 → 1.7 |

**The goal of 1.1 is missed on ext4**, which is back at the figure of 0.4.0. The code for APFS was type-checked, and never run.

| Check | Result |
|---|---|
| 30 power losses each on Btrfs and XFS, at each of a sync's flushes in turn or after it | No partial or lost file, and `verify` passed |
| `testing/load/media_load.py` on Btrfs, 4 seeds | Passed |
| A home of the build with links, with an edit in place and a deletion | The links became blocks, and the deleted file was restored. Removing the link changed the edited file's ctime, so only the second sync committed it; `status` said so |

- XFS preallocates beyond the end of a file that grows in steps, which was the 0.46. A truncation to the same length before the clone frees it.
- The first script restored with `cp -a`, and passed on the build with links. That option makes GNU `cp` remove a target that has several names.
