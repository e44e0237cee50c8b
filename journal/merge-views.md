# Merged views and renumbered keys

Four surveyors who each added 10 observations and corrected one, in four formats, left 21 conflict files. Release 0.2.0
merged only text, by line, and put latitude under `lon` when one side had swapped the columns.

## Rules for rows

1. A **row's identity** is the version that inserted it, its table and its key there. Keys are SQLite row ids, or the
   indexes of CSV records and text lines.
2. Each version has a **lineage**: for each parent and table, an injective map from the parent's keys to its own, and the
   keys that it deleted; and the rows and cells that it wrote. A lineage holds no values. With one parent it is computed by
   comparison. A version made on a view records it in its operation.
3. A merge takes **all heads at once**. It examines the versions that not every head has, and follows each written row
   through the maps in both directions. A row that reaches one version under two keys refuses the merge.
4. A row is deleted if each of its writes is followed by a deletion. A write that no deletion follows, beside a deletion, is a conflict.
5. A cell comes from a head that descends from its **last writer**. Several last writers with different values are a conflict.
   References are compared after mapping. Where a key may have been reused (CSV, no `AUTOINCREMENT`), a write covers the whole row.
6. The **primary** head keeps all its keys: the one with the most rearrangements, then the most changes, then the lowest id.
   A row that it lacks keeps its key if the primary never used that key. Otherwise it gets the next key above every head's
   sequence, in the order of head id and key. Only GeoPackage layers and hidden row ids are renumbered; other collisions refuse.
7. Declared foreign keys and GeoPackage relations are mapped through the head that the cell comes from. A written reference to a deleted
   row refuses. A written value that equals a renumbered key, in a column that may be an undeclared reference, needs a choice for that column.
8. Equal rows from concurrent versions are two rows if two devices share exactly one. More, or one device, or no common ancestor, is a conflict.
9. A choice that ends a conflict is a write of the version that records it.

## Rules for views

1. A **view** is the merge of a path's live versions. It is a function of that set and its ancestors, and no operation records it.
   It has no blocks, so it cannot be sent, be a delta's base, or count as a custody copy. Its members stay wanted and kept.
2. A working file that holds a view has the members as its base. Its next edit supersedes exactly those, records its lineage (the view's
   maps composed with the edit), and is stored as a delta against the primary.
3. A lineage that does not fit its operation is replaced by a mark. Readers then compute that view again and compare.
4. A version with parents of different content and neither lineage nor mark was not made on their view. It is never merged automatically with
   a line that forked before it.
5. After a refusal the working file stays, and the versions that it lacks are conflict copies.
6. An update reaches an open database only if composing the maps from its base to the update changes no key, no merge follows a deletion, and no choice restores a row.

## The model

`crates/gannet-merge/tests/merge/model.rs` knows each row's true identity, and has no keys or files. `histories.rs` runs 3 to 6
devices that edit real files, exchange versions in pairs and edit their views. It compares each merge with the model, repeats a quarter of them
with another order and no cache, and checks rule 6 of views on a device that never closes its file.

It found four faults in the first 1,200 histories:

- An open file's row was deleted, and a merge then gave its key to another row. No map showed a changed key. Such updates now wait too.
- A deletion made on a view was recorded under one parent only. With two common ancestors, the row was then traced as two rows.
- After the choice "keep the changed row", that row could refer to a parent row that the other side had deleted with it. Such a choice now counts as a write of every cell.
- A cell lost one holder's edit when the deleting side had overwritten that edit first. Writes now count only in heads that have the row.

## The review

A reviewer who had not written the rules ran ten kinds of edit that merged wrongly with no refusal. These are now refused (`tests/merge/ambiguities.rs`):
a rewritten layer whose rows differ in one cell, a CSV record that is as like a deleted record as like its partner, moved columns with equal names,
names that moved without their values, copied rows beside a new column, and a new column with a default value.

The rest had four causes, and automatic merging was off until each had a rule (`tests/merge/references.rs`):

| Cause | First rule, which failed | Rule now |
|---|---|---|
| A reference without a foreign key, to a renumbered or reused key | Suspect a column by its name or median, unless its table declares a link | Suspect every integer, numeric text and list in another table, and its own key. Only contrary values, a quantity's name or a recorded choice clear it |
| A foreign key to another column than the row id | Count the violations before and after, which can cancel | Look up the parent in the writer's version and in the merge. It must be one row |
| A layer rewritten with corrections | Refuse if a row moved unchanged | Also mark rows as replaced if one got half its new values from other rows, or kept none. A replaced row conflicts with any concurrent write or reference, so owners' corrections still merge |
| A link that two sides add | One equal row between two devices is a coincidence | Not in a table that has only references |

Suspecting more columns would have refused a young dataset every day, since counts and ids are both small. So the conflict is now about the column, not the cell,
and the lineage records the answer. The same record lets the references of a QGIS relation follow their rows, which before could only be refused.
A column that its values clear is recorded too, because that evidence fades as the ids grow past the counts.
The values first had to be a quarter of the distinct ones. A season that started with 70 rows and counts up to 99 was then refused for good. With a tenth it is refused four times, and merges by itself once more rows arrive.
Any threshold leaves a dataset that starts just below its largest count, which is asked once per column.

A column of the renumbered table itself was at first suspected only by its name, because no data tell `eggs = 3` from `mate = 3`. That attached `mate` to another's row with no refusal.
It now has the rule of every other column. The price is one question for a new layer whose integers are all as small as its ids. The seasons have none of those, and their refusals did not rise.

A join of two layers by their generated ids has three possible rules:

| Rule | Result |
|---|---|
| Suspect a generated key like any primary key | Not chosen: any two layers share ids, so every dataset with two layers would be asked |
| Give equal ids of one head equal new ids in all layers | Not built: it moves rows that have no collision, and builds would compute different views of one set |
| Suspect it if the merge parts the two rows, and the sequences are equal or an id was skipped | Chosen. It misses a join in which only a prefix of the new rows has partners, which equals two independent layers |

An id that is reused after a reset of the sequence stays a correction: the file equals that of an update. Refusing it would refuse every correction of a layer's last row beside a reference to that row.
[Caveats](caveats.md) later narrowed both gaps.

Unifying a doubled link silently was dropped: a view records no deletions, so the next merge could not explain the missing row.

## What the season found

`scripts/merging/season.py` found three faults that the model could not, because they are outside the engine or need several hops:

- A merge reached an open database and renumbered its rows. The check for a linear update loaded only versions as deep as the file's base, and took a set with an unloaded member for one version.
- A device forked itself. It was killed between its commit and the update of its index, a view then hid the new version, and recovery looked only at visible files.
- A reference was refused because its own author later corrected the row. A replacement now counts only if it does not descend from the reference's writer.

## What 100,000 histories found

The first 1,200 had found none of these. Eight of 50,000 database histories failed, for two causes:

- Two concurrent choices about one deleted row, in seven. The merge examined only versions down to the parents of those that differ, and counted on later merges to
  link them. A row that those merges had deleted was then two rows, so it was doubled or its deletion was missed. With a restored row, the region now reaches down to one root.
- Two concurrent references were compared by number. One named a deleted row, so it kept its old key, which was the other's merged key.

All eight pass now. After the fixes, seeds 0 to 24,999 were run again, with no failure. The 50,000 CSV histories had none before them.

A later run of seeds 0 to 67,999 in both formats had one failure, seed 64273. A merge dropped a row of an open file, and a later choice restored it under another key.
No map led from the file to that row, so rule 6 of views saw no change. An update that contains a restored row now waits too.
On the final code, seeds 300,000 to 349,999 in both formats had no failure.

## Cost

| Change | Sync that merges 4 x 20 rows into 394 MB | Memory |
|---|---|---|
| First version | 12.4 to 13.3 s | 106 to 118 MB |
| Set the wants before merging the versions that arrived first, and write all versions at once | 6.2 to 7.8 s | 152 to 179 MB |
| The same, but write one version while the previous is scanned | 4.2 to 6.0 s | 97 to 118 MB |

The machine was shared and overloaded, and geodiff took 6.5 to 10.8 s in the same runs.

A second round ran at load averages of 30 to 260, so each row has geodiff's time from the same runs. The changes accumulate, and were not timed alone.

| Change | Sync | geodiff |
|---|---|---|
| None, under `strace` and `perf` | 21.4 s | 21.5 s |
| Write only the changed pages into the working file. Make the other versions from copies of the first, in parallel. Hash in parallel. Traced too | 11.2 s | 9.5 s |
| Check the primary's integrity during its copy, remove files in parallel, and write 1 MiB at a time | 5.9 to 8.0 s | 7.8 to 14.9 s |
| Postpone a partial merge while a stream arrives | 2.7 to 5.8 s | 7.3 to 14.9 s |
| Cancel a partial merge when an awaited version arrives | 1.8 to 2.4 s | 10.5 to 13.8 s |

The first profile was three quarters kernel time. The view was copied to the staging directory and then through SQLite's journal, with two fsyncs for every 2 MB.
The slow runs after that merged twice: first the versions whose content had arrived, then all. Postponing seemed to be the whole fix, but content that is
fetched after its operations is no stream, and 1 sync in 11 still merged twice. No later pass is certain in that case, so the partial merge starts and is cancelled.

Six whole files are still written to the page cache. Reading the versions through a SQLite VFS would spare four, needs unsafe code, and was not built.
