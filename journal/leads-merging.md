# Leads about merging

| Lead | Result |
|---|---|
| Moved text, also if it was edited | Fixed: leads-13 |
| `resolve --tool` drops `$MERGED-wal` | Fixed: leads-4 |
| Two new layers collide in `gpkg_metadata` | Fixed: merging-5. GDAL also rewrites the references of other layers, which needs a choice |
| `count_point` and `nest_number` get no question | Fixed: merging-5 |
| A merge drops an executable flag | Fixed: merging-5 |
| `diff` calls a database with a dropped column binary | Fixed: merging-5 |
| `restore --at` makes offline edits unmergeable | Fixed: merging-1 |
| "changed differently" for a cell that one user changed | The text already named the row. It was still wrong, and `--prefer` could revert the cell, if a third version lacked the row. Fixed, with a test in `crates/gannet-merge/tests/merge/ambiguities.rs`. A CSV edit whose lineage release 0.3.0 recorded names no cells, so it keeps the old text |
| `restore --deleted-since` after a rename of a view | Run: it restores nothing, and names the new path |
| After `!*`, devices that hold a view list no conflict | Open as [remainders-4](bugs/remainders-4.md). Those devices keep their merged file, and the others list the conflict and have every row in the copies. Not changed |
| `purge --keep-current` beside a concurrent edit | merge3-15 corrects the advice. The purging device still lists a conflict that others merge |
| No command merges 66 heads | Read only: `--merge` refuses above 64 heads and loses nothing, and `--tool` has no limit. Not changed |
| An answer in a lineage above 24 KiB is dropped | Read only: a later merge then refuses or asks again. Not changed |
| `whereis` describes one member of a view | Run: it names the author of the highest member. Its claims about holders were not examined |
| `ls --json` gives a view an id that `restore --at` rejects | Read only: `find_view_tree` accepts it |
| A voided purge leaves a file waiting; the page; fleets with 0.2.0 | Not tried here |
