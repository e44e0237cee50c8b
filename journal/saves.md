# Stale buffers, growing files and saves in several steps

These decisions were made from counterexamples. The thresholds are judgements; none was fitted to recorded use.

## A save from a stale buffer

This is the design of release 0.2.0. [Forward-only files](forward-only-files.md) replaced the sample and the hard links.
[Unread updates](unread-updates.md) and [recorded changes](update-changes.md) are the current rules.

An editor that loaded a file before an update saved over it, and the update vanished everywhere with no conflict. Treating every first save after an
update as concurrent would make taking turns a conflict.

| Evidence for text | Verdict |
|---|---|
| A three-way diff at commit | Not built. It needs both earlier versions, which a compacted device lacks. |
| Edit distance to each version | Rejected. "Line from Bob" is close to "Line from Alice", so two appended rows look like one corrected row, and a row is lost. |
| A sample of the added, removed and unchanged lines, taken at the update | Chosen. At most 48 hashes per replaced version, in the file's record. |

A correction of the only row that has just arrived is the same bytes as a stale save that appends a similar row. It becomes a conflict, because the other
mistake loses data. The sample is taken only if something on this device has read or written the file. With it, receiving an edit of a 10 MB CSV took 87, 77 and 70 ms;
without it 79, 80 and 69 ms (medians of nine, on a loaded machine).

For other formats the evidence is a lease, a lock file and the access time. A checkout sets the access time one second below the modification time, which
`relatime` always updates, and Gannet reads with `O_NOATIME`. A probe file detects `noatime`, where every file would look unread. Most programs save by
rename, which discards the inode and its access time; without a daemon nothing else can observe the read, so a hard link keeps the inode until the next commit after the save.

At first a save without that evidence (`noatime`, or no link) counted as an ordinary edit, which dropped the update from every directory. It is now a conflict.
The cost is a false conflict for the first edit of an opaque file after each update there.

## Growing files

A file that was open and changed in the last 2 seconds was always deferred, so a 1 Hz logger was never committed. Any prefix of a copy in progress is also
"only appended to", so the rule cannot be exact. A file that extends its last version, or new text, is committed at once. Others need two observations and a slow rate.

Wrong guess: that a binary file can be cut at its current size. An existing test, whose writer opens the file and appends a 100-byte record in ten writes, got
a 60-byte tail. The commit now waits up to a second for a moment without a writer.

The daemon commits an open file every 6 s. While no remote is connected and idle, the pause doubles up to 60 s, and it is never less than four times the last commit's duration.

## Saves in several steps

The daemon committed 50 ms after each event: a temporary file, a deletion between two renames, and content without the timestamp that followed.

| Change | What it fixes by itself | Cost |
|---|---|---|
| 400 ms of quiet instead of 50 ms | Steps that are less than that apart | 350 ms more until a save is on another device |
| 1 s for both names of a rename | The old file is moved away first | Renames arrive later |
| 3 s for temporary names | A slow export that is renamed into place | Dotfiles arrive later |
| An explicit timestamp within 10 s of a save is a version | Any longer gap before `utimensat` | A second operation, with no content transfer above 4 KiB |

The last row did nothing at first: receivers ignored a version with equal content. They now set its time on the existing file.

## What is open, and why

Once a program has read an update, only bytes are left as evidence. Each of these has two histories with equal bytes and calls that need opposite results, and its file in `bugs/` gives both.

| Bugs | The two histories |
|---|---|
| saves-2, leads-3, merge3-12, and saves-1 without a deletion | A correction or deletion of received rows, and a stale save that adds similar ones |
| saves-1 and files-24 with a deletion | A save that deletes first, and a new file from the same template |
| checks-1, known-B2 | An edit of an opaque update, and a stale save |
| files2-10, files2b-5 | A committed transaction, and half of another one that leaves no lock and no journal |
| known-B3 | A save in the instant before a rename on exfat-fuse, and no save |
| access-9 | Two honest writers who are removed, and two stolen devices whose replacement an honest purge follows |
| access2-9 | A timely join that only the relay had seen, and a late one that states an earlier time |
| merge-5, known-B5 | An id that was copied before a merge, and one that was read after it |
| files-20 | After a loss of the state, an edited tracked file, and a private file of that name |

Six of them were examined once more for 0.5.0, by reading, and no code was tried:

| Bug | Candidate rule | Why it fails |
|---|---|---|
| saves-1, files-24 | Keep the deleted update as a conflict copy, instead of merging it | A user who deletes a table and starts again would get the deleted rows back on every device, which is [files4-2](bugs/files4-2.md). Only the time between the two steps differs |
| saves-2 | Take a row with the received row's first cell for its correction | Two people who both number their next observation 31 give the same bytes, and one row would be lost |
| files2-10 | Defer while the pages have changed and the change counter has not | One earlier commit of that connection has already changed the counter, and a patched file's counter can equal the version's after a complete transaction |
| access-9 | Erase the version although its successors are excluded | It is then the current version, and the only good one if those editors were stolen devices |
| access2-9 | Accept a join that states a time before the expiry | Whoever holds an expired link chooses that time |

[unread9-2](bugs/unread9-2.md), [sim15-12](bugs/sim15-12.md) and [sim15-15](bugs/sim15-15.md) have their reasons in their files.

These can be decided, and were not built:

- **limits-4.** A refusal where 0.4.0 merges would split a fleet. It needs a version of the merge rules in the history.
- **files2b-2, files5-5.** A stale save of a version under a former path needs a common ancestor under the new one, to merge instead of conflict.
- **unread9-3.** The commit that removes a read file's link has positive evidence of the read, and could store it in the record.

## The rules that replaced repairs

| Change | Lines added | Removed |
|---|---|---|
| [Ignore rules in the directory](local-ignore-rules.md) | 1,024 | 991 |
| [Unread updates](unread-updates.md) | 1,474 | 1,329 |
| [Removal as a function](removal-as-a-function.md), with the organizations' fixes | 2,884 | 1,294 |
| The end of support for the programs of 0.2.0 and 0.3.0, with their scripts | 97 | 270 |
| Whole file sets, adoption, the seeds' bugs up to sim14-5 and [the later costs](merge-and-save-goals.md) | 749 | 181 |

The product grew: the rules cover more than the repairs did. Three pieces were examined again, and stay, because no new rule decides their cases:

| Code | Lines | What would happen without it |
|---|---|---|
| `omitted.rs` | 88 | Removing a tracked file that a rule matches would delete it everywhere, or it would return at each checkout. The local rules keep files *out*; this concerns files that are in. |
| `directory_ids.rs` | 50 | Such a file, saved by rename in a renamed directory, could not be told from a private one. |
| `organization/{removals,withdrawals,origin}.rs` | 769 | A removal in the directory would miss a concurrent grant in another repository. The two histories have no common order, and 0.4.0 needs the written revocation. |

Two fleets with half their nodes on 0.4.0 passed `gannet-check`: `--scenario field --old-nodes relay,device1` and `--scenario transfers --old-nodes mirror,device0,device2`, each with `--seed 3601 --kills 30 --steps 12`.
