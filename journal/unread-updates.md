# No save or deletion supersedes an unread update

## Problem

Release 0.4.0 protected an update through a rename only if it could pair the two paths. It had three pairings: by inode and names in a commit, by tracing the history in a checkout, and by samples of
rows. Fourteen bugs were open. Each missed pair lost an update, and each wrong pair gave a conflict. The pairing also took 16 to 23% of a catch-up of 300,000 operations.

## Rule

The only exact evidence is that nothing read a file. So it now decides alone, without a pair:

| Event | What replaces the pairing |
|---|---|
| A file is missing | Its link shows whether the update is unread, and its link count and modification time whether the bytes have another name. If they have none, the deletion supersedes only the version before. |
| A file is renamed here | Equal content passes on the earlier bases, as before. The new name gets a link. |
| A checkout removes or replaces a loaded file | Each new file gets an *unknown base* and a link. So does each replaced file, if the loaded one was removed. |

A deletion that was refused once is marked in the record, since the returned file is unread again and could otherwise never be deleted.
The deletion of a merged file is not committed at all. Superseding only this device's own version changed which row a copied id named (`recreated_merged_file_changes_copied_ids.py --restored-at`).

## What it costs

- Deleting an unread update takes two deletions. On a full disk the update cannot return, and waits for space until `evict`. Applying the rule only to commits that also add a file would avoid most of
  that, but would leave the result of a deletion to whatever else was in the commit, which was bug files4-1.
- An export over a new, unread file gives a conflict if that file arrived with an update of a loaded one.
- **A read ends the proof.** Take a file that a colleague renamed and edited, that some program then read, and that an editor overwrites from a buffer of the old name. The rows of 0.4.0 made that a conflict,
  and the same bytes made the false conflicts saves9-3, undo-1, files8-4 and files10-5. It was first made an edit with a notice, and is a conflict again ([saves12-1](bugs/saves12-1.md)). The candidate is chosen when the
  file is saved, by name or size, so a checkout reads nothing. A save that starts with a whole removed file is still found exactly, by digest.

## Results

CPU seconds on tmpfs, in single runs on a machine with a load of 90, also with the [recorded changes](update-changes.md).

| Case | 0.4.0 | Now | Why |
|---|---|---|---|
| 2,000 files are renamed and edited: the sender | 17.4, 9.6 MB | 1.34, 0.63 MB | The delta base is the file with the same path suffix. The edit without the rename takes 0.98 and 0.63 MB. |
| The same with 200 and 20,000 files | Not run | 0.18, 12.2 | 0.13 and 10.7 without the rename |
| The receiver of 2,000 | 2.1 | 1.2 | No pairing |
| An unchanged sync beside 50,000 unread updates | 1.02 | 0.27 | The scan's own `stat` has the access time and the link count, so only links of read or changed files are examined. With no update it takes 0.26. |
| Catch-up of 30,000 operations; if the old files were read | 4.6; 6.9 | 4.2; 5.2 | No tracing of the history |
| The first sync after a program has read all files of the latter | 0.36 | 1.48 | Worse: the new files had links too, and each is hashed once when its link goes |

## What stays

A commit still pairs its own missing and new files by inode and path (`pair_paths`). The delta base needs that anyway, and it lets a read update survive a renamed stale save.
A stale save of a version that only the old name had still conflicts instead of merging (files2b-2, files5-5), because a change can supersede only versions of its own path.

## Wrong guesses

- That only written files can displace a loaded one. With `--no-content` the new name arrived first, and 7 of 20 updates were lost in `stale_save_after_edited_renames_drops_update.py --rotated-and-fetched-later`.
- That the version before an update is always superseded. After a change of names in a conflict it is a live copy, and deleting the unread file removed that (seed 2031 of the directory simulation).
  Such a deletion is not committed either.
- That a removed file with an equal new one is only renamed. The equal file can be a backup beside the edited one (files9-6).

## Scripts whose outcome changed

| Script | Change |
|---|---|
| `new_sibling_file_undoes_deletion.py` | `--unread` requires that the update returns once. `--plain-rename` reads it first. |
| `edit_of_other_geopackage_undoes_deletion.py`, `renamed_merged_file_changes_copied_ids.py`, `unreadable_file_defers_unrelated_deletion.py` | They read the update before they delete it. |
| `deleted_update_keeps_its_space_on_full_disk.py`, `deleted_update_keeps_working_disk_full.py` | They still require that the space is freed and the commit succeeds, and now also the conflict. |
| `stale_save_after_edited_renames_drops_update.py --control` | It reads the unrelated table that it edits. |

The simulation's bound on live versions counts a refused deletion as it counts a stale save: a new file under that name is concurrent with the kept update (seed 14929).

## Size

Rust: 1,474 lines added and 1,329 removed, moved code and the simulation included. `renamed_bases.rs`, `edited_renames.rs`, `renamed_saves.rs` and `sample.rs` (1,029 lines) are gone.
The deletion rule, the unknown base and the constant-cost sweep of links are new.
