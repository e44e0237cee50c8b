# The scanner, and the commit's state

**Design.** The scanner (`crates/gannet-workdir/src/scanner/`) compares the directory with the records and returns a `Scan`. The walk, the detection of missing mounts, of edits that kept their mtime and of
moves into ignored directories are private to it. A caller builds a `Scanner`, calls `scan`, and stores the scan's evidence if it commits. The commit is three steps in three files: preparation, the
transaction, and the loop over them. `Workdir` went from 218 methods to 196, so most of that cleanup remains.

Version 9 of the state database turns seven hand-encoded `Variable` blobs into six tables, and their decoders now run only in the migration. The split and the tables added 1,803 lines and removed 1,408,
moved code and the migration's tests included.

`gannet-sqlite-format` parses b-tree pages for both the merge driver and the rules for open databases (254 lines added, 213 removed).

**What stays, and why.**
- `omitted.rs` and `directory_ids.rs`. The local ignore rules did not make them needless: they handle tracked files that a rule matches (`local-ignore-rules.md`). Without them, moving a tracked directory
  to an ignored name would delete its files on every device. `omitted.rs` now holds only the marker of an omitted file.
- Two glob engines. Stored pins and `.gannetmerge` rely on the `ignore` crate's `{a,b}`, and `.gannetignore` is documented to take braces literally, as git does. One engine would change what an existing
  file means.

**Not done:** tables for the side files in `pairings/` and `refusals/`, and an enum for the inode number `u64::MAX`.

## Costs of commits

Single runs of a release build without LTO, on tmpfs and a heavily loaded machine. Times are CPU seconds.

| Case | Now | Compared with |
|---|---|---|
| 2,000 files renamed and edited | 1.30 s, 0.64 MB | 1.16 s and 0.63 MB without the rename; 12.8 s and 9.6 MB in 0.4.0 |
| A daemon's save beside 4,000 merged or 50,000 unread files | 0.02 to 0.03 s | |
| The same beside 32,000 waiting files | 0.18 to 0.23 s | 0.04 to 0.08 s beside 3,200 |
| Commit of 20.9 MB of workbooks | 0.55 s | 1.62 s in 0.4.0 |
| One cell of a 100 MB CSV file after 12 updates | 0.92 s | 0.60 s after no update |

The save beside waiting files still grows with their number. The commit is not the cause: 81% of the time is in `BlockStore::list_wants`, which the block scheduler calls to list all wants again. A new
process visits each merged file once (0.62 s beside 4,000), and an edited workbook is still searched whole for secrets.
