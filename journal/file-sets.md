# File sets

## Problem

A shapefile's parts were versioned one by one. A closed window, or one device editing geometry while another edited attributes, left a new `.shp`
beside an old `.dbf`, which GDAL reads without an error and with the wrong attributes.

## Options

| Option | Verdict |
|---|---|
| A payload record that names the set's version | Not built. Every reader of the tree needs it, and sets in released histories have none. |
| Group only at checkout | Not enough: edits of different parts do not conflict, so the tree itself is mixed. |
| Write every part in one operation whenever one changes | Chosen. Concurrent saves conflict on every part, the same operation wins each, and its id gives all copies one stem. No format changes. An unchanged part costs its entry, or its bytes if it is inline. |

## What the simple form got wrong

- Equal content is no conflict, so the losing set had no copy of an unchanged `.shx`, and editing the winner superseded the loser's. The tree now shows each
  losing operation's parts whole, including a part that the winner lacks.
- A large commit is split into operations by size, which could fall inside a set and give its parts different winners. The split now moves back.
- A checkout updated the record of an unchanged part at once, while the other parts waited. A later edit of the old set then superseded one part of the new
  set. Those records now wait for the set.
- `resolve` and `restore --at` of one part mixed versions again.

No file system renames several files at once. The renames of a set are adjacent, all parts are checked before the first, and a failure undoes the earlier ones.
A reader that opens the parts during those renames, or after a crash and before the next command, can still see two versions.

## Recovery

Each sweep of 3,000 seeds of the [directory simulation](file-system-trait.md) found one to four violations, mostly here, and each got its own fix. Few of its faults fall between the renames of a set.
`--file-sets` uses only shapefiles, makes most checkouts install one, and counts a checkout's calls from its first rename. It found 13 violations in 400 seeds.

They had two common causes. Recovery decided part by part what had happened, and then completed or undid the steps whatever the user had done since. And it could do either only with the staged files, which power loss can take.
It now first classifies the destinations of the whole set:

| The set | Recovery |
|---|---|
| Has only old, new and absent parts | Completes the update, and stages from the history what is lost |
| Has its main part, and an edit of a part that was replaced | Changes no file. Unless every step had run, the old records make the save concurrent |
| Has no part | The same, and returns no unedited part |
| Has an edit, and lacks its main part or has not replaced the edited one | Completes the update, or undoes it if the edit blocks a step |

| Code | Seeds of `--file-sets` | Violations | Of those, bugs that stay open |
|---|---|---|---|
| Before | 0 to 399 | 13 | |
| Lost files are staged again | 0 to 999 | 12 | |
| The set is classified; sim15-2 to 15-4 | 0 to 1,499, and 2,000 to 3,999 | 8 | 2 of known-B3, 2 of sim15-12 |
| sim15-5 to 15-7 | 4,000 to 6,999, and 30,000 to 31,999 | 10 | 3 of known-B3, 2 of sim15-12, 1 of sim15-18 |
| sim15-8 to 15-11 | 40,000 to 42,999 | 11 | 2 of known-B3, 4 of sim15-12, 2 of sim15-14, 1 of sim15-15 |
| sim15-13 and 15-16, as released | 50,000 to 52,999 | 4 | known-B3, sim15-12, sim15-14 and sim15-17 |

The violations were assigned to bugs by reading their traces. Each sweep still found a new kind, so more remain.

**Wrong guesses.**
- That staging lost files again is always safe. It replaced a part that the user had saved with its old content, in 3 of 1,000 seeds.
- That any edit should end the recovery. An edit of only the main part then stayed beside the new table, which an existing test showed.
- That short fault windows alone would concentrate the faults. Without counting from the first rename, 1 of 600 seeds failed.
