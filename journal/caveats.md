# The manual's caveats

## Problem

No default may give a wrong result, lose data or leak it if that can be prevented. The manual had only been searched for words such as "lost".
Reading it whole, apart from the two pages on benchmark methods, found the cases below.

## Prevented

| Caveat | Change |
|---|---|
| A merge renumbered a feature whose id a CSV file or another GeoPackage held. | It asks about each column there that is named after the layer's keys and holds a changed id. |
| A merge parted a join by `fid` in which only the first new features had partners. | It asks whenever both rows are new. |
| Two devices added details of different old features under explicit ids, and one was renumbered. The manual did not list this. | It asks whenever an id was skipped. |
| A last row whose id was reused after a reset of the sequence counted as corrected if it kept any value. | It counts as replaced if it kept fewer than half. |
| A stale save of an image, a QGIS project or a table with other columns erased the update, unless an access time proved it unread. | Pixels, settings and shared columns decide. |
| On exFAT an edit that kept size and mtime was "not noticed". A received deletion then destroyed it. | A file without a ctime is hashed before it is removed or replaced. |
| The bindings opened a database beside Python's or Android's own SQLite, whose locks they cannot see. | They defer it while their process has it open. The damage itself was not reproduced. |

**Wrong guess:** that an update destroys the edit on exFAT. That test passed without the fix, because the displaced file is a copy, which is hashed. A deletion makes no copy.

### Merges

| Option for ids in other files | Result |
|---|---|
| Ask once per layer, at its first renumbering | Complete, but every team's first merge would be refused. Not built. |
| Update the other file | A view writes no operation, and that file has its own history. Not built. |
| Suspect every small integer, as inside the database | Each new CSV file would need answers. Not built. |
| **Suspect columns by name and value, in tables written since the common ancestor** | `season.py --seed 5 --rounds 20`, with 0 and 200 initial rows, still has no refusal. |

The check can only refuse, so a view is still a function of its versions. It costs one read of each such file per merge, which was not timed.
A dataset with two layers, no declared relation and overlapping new ids now gets one question per layer. [Merged views](merge-views.md) had rejected that price.

### Stale saves

Two devices edited by turns, and each update was read first, so no access time helped. Pillow drew a circle or a label on five photographs, or cropped or
brightened them, at JPEG qualities of 75 to 95. QGIS 3.44 added, removed, hid or recolored a layer, or set the title.

| Format | Stale saves found: before | Now | Needless conflicts: before | Now |
|---|---|---|---|---|
| PNG | 25 of 80 | 40 | 0 of 80 | 0 |
| JPEG | 2 of 80 | 40 | 1 of 80 | 0 |
| `.qgz` | 0 of 10 | 9 | 0 of 10 | 0 |
| `.qgs` | 5 of 10 | 9 | 3 of 10 | 0 |

Every save that drew on an image is found, and none that cropped or brightened it. In the missed project, both sides changed one color.

- QGIS writes attributes in another order at each save, so comparing the lines of a `.qgs` file gave nearly random answers.
- Two new layers share default settings, which looked like kept additions: 8 of 10. Each setting now includes its layer's id.
- With pixels as further evidence beside the chunks, the needless JPEG conflict stayed. Pixels now decide first, and chunks only if they show nothing.
- Chroma subsampling moves a tile's mean by up to 18 in pure color noise, above the tolerance of 8, so that stale save is missed. No photograph showed this.

## Not prevented

| Caveat | Reason |
|---|---|
| A stale save of a video or another opaque file, or a new document, without an access time | Its bytes equal those of a deliberate replacement. A conflict for each would end turn-taking. A daemon could observe reads with fanotify, on Linux only and only while it runs. Not built. |
| A stale save that crops or recolors a whole image | It needs image registration, which is a guess. |
| Saves above 128 MiB or 2 million records are compared by prefix only. | A bound on memory. A streaming comparison could lift it, and was not built. |
| Ids in a notebook, a workbook, a file name or a column with an unrelated name | No data tell them from other numbers. |
| A join by `fid` to older features, under ids that continue the sequence | Any two independent layers of different sizes look the same. |
| A reused id whose row keeps half of its values, in a merge or an open database | The file equals that of a correction. |
| On exFAT, such an unnoticed edit is not committed by itself, nor found in a database. | Each scan would read every file. SQLite never restores an mtime. |
| An open file is not detected on macOS, on some network file systems, or if another user owns it. | The system gives no lease. |
| On Windows with exFAT, a write in the instant before the rename | There is no exchange and no hard link, and nothing has run on real Windows. |
| A file that is deleted between a crash and its recovery may return. | The other choice loses content. |
| `apply` without a base, and files restored from a backup, replace the current version. | The caller asked for that. The version stays in the history. |
| "Held" is wrong after a relay lies or loses data, until the next sync or read. | No acknowledgement can cover the future. The custodian keeps its copy. |
| A relay sees sizes and timing, and can withhold a removal. | It is the only channel. Padding every small operation would cost the narrow links. |
| A listening daemon announces its public key on the local network. | Peers of earlier releases find it by that key, and the handshake states it too. It names no person or repository. |
| An unused invitation, or a stolen device before its removal, reads the repository. | Joining and reading must work while everyone else is offline. |
| Without a recovery key, the creator cannot be removed. | A key that `init` made by itself would be on the same disk. `init` says so, and the page creates one. |
| Devices of 0.2.0 can drop a conflict copy's rows. | Only an upgrade changes them. |

[Purge](purge.md) and [platforms](platforms.md) have their own caveats.
