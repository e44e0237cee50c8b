# The change feed

## Problem

Checkout, wants and status each had their own notion of what had changed. The checkout examined every waiting file again, and any new conflict copy ended its cursor.
The wants kept a cursor only in memory, and only while nothing was wanted. The status read the holders of every file in blocks, and under a selection the whole tree.

## Results

The device has 2 cores and is on tmpfs. Single runs, on a machine with a load of about 100 on 32 cores; neither build has LTO. CPU seconds.

| Beside | Step | Before | After |
|---|---|---|---|
| 50,000 waiting files | Unchanged `sync` | 1.97 | 0.30 |
| | A daemon sends or receives one edit | 1.4 to 2.2 | 0.16 to 0.17 |
| | Daemon start | 4.4 | 0.59 |
| 50,000 unselected files | Unchanged `sync` | 0.49 | 0.02 |
| | Daemon start | 0.50 | 0.02 |
| | A daemon's edit | 0.01 to 0.02 | 0.01 to 0.03 |
| 50,000 unread files | A daemon's edit; unchanged `sync` | 0.01 to 0.02; 0.19, which is the scan | Not run again |
| 4,000 merged files | A daemon's edit of another file; unchanged `sync` | 0.01 to 0.03; 0.40 | 0.02 to 0.03; 0.43, so no gain |
| 50,000 waiting files | `status` | 2.1 | 0.40 the first time, then 0.03 |

The flushes of an unchanged sync and of one edit are the same before and after: 1 and 6 beside waiting files, 0 and 4 beside unselected ones. A `status` that stores its cursor makes 2. The three consumers were not timed apart.

## Decisions

**The index is the feed.** Each path has the position of its last change, so no log is written. What positions miss is the names that this device gives to concurrent versions.

| For those names | Verdict |
|---|---|
| One digest of all, as before | Any conflict makes every consumer start again |
| On a mismatch, examine every conflict | Linear in the merged files, and each consumer must find its own vanished copies |
| A digest per name in the cursor | Chosen. A view of all live versions needs none, since it is a function of those. The cursor grows with the unmerged conflicts |

**Arrived content needs no index from roots to paths.** The history knows the first position that names a root, and every file with that root has changed since. A new file therefore costs nothing.
The content of an old waiting file costs one scan of the files in blocks since then. A root that matches no current file may be an intermediate version, and has every waiting file examined.

**A cursor lives with what it describes.** That of the checkout is in `state.sqlite`, with a row per waiting or unselected file. Those of the wants and the status are in the block index.
A restore or power loss then returns both to one moment. A cursor is stored only with a write that happens anyway, or after 64 visited files.

**The status may forget a file only while nothing that it depends on has changed.** A counter in the block index advances with each lost root and each withdrawn acknowledgement, which includes a relay's rollback.
A log of the last 256 updates of the records covers a file that is adopted without its blocks. `verify` compares the result with a full computation, and found [feed13-1](bugs/feed13-1.md).

**Wants have sources.** A changed path must drop its old want unless another path shares the root, so a table has a row per path and want. Two processes replace the state by compare-and-swap.

## Wrong guesses and failures

- SQLite ignored the unique index when it deleted a root's sources, and scanned the table: 12% of a catch-up. The statements now name the index.
- The simulation found that a checkout which is interrupted before its cursor can leave a conflict copy that no later feed lists. Such a record now makes its path pending.
- The first profile after the change was still linear, and not in any consumer: see the first item below.

## What stands in the way

- **The block engine** listed all wants again at each refresh, which was 82% of a save beside 50,000 waiting files. [It now does so only beside a neighbour or a 0.4.0 relay](short-windows.md#waiting-files).
- **Merged files.** A new process, and any save or update of a merged file, reads each view's JSON and the whole file of outcomes. Both belong in a table that the feed updates by path.
- **Custody is no consumer yet.** `Authorship` is still read once per process, by `evict`, `compact` and a checkout that replaces a compacted file. A purge still lists all versions.
- **Still linear in the waiting files:** a received deletion, which may be half of a rename; any change while some selected file does not fit on the disk; the status of a bare repository; and a full commit's `refill_blocks`, in the records.
