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
| After `!*`, devices that hold a view list no conflict | Fixed: [remainders-4](bugs/remainders-4.md) |
| `resolve --merge --prefer` may drop a third member's pending version | Run: it exits with status 3 until that content arrives, and then keeps all three members' rows |
| `resolve --keep COPY` after deleting the copy on a compacted device | Fixed: [merging5-1](bugs/merging5-1.md) |
| A repeatedly killed `resolve --keep` | Run, with kills at 12 system calls: after a sync the chosen version was always the result. Once the choice is committed, the repeated command says "has no conflict", and the files change only at the next sync. Not changed |
| Renaming a merged GeoPackage to `.sqlite` | Fixed: [merge4-8](bugs/merge4-8.md) |
| `purge --keep-current` beside a concurrent edit | merge3-15 corrects the advice. The purging device still lists a conflict that others merge |
| No command merges 66 heads | Read only: `--merge` refuses above 64 heads and loses nothing, and `--tool` has no limit. Not changed |
| An answer in a lineage above 24 KiB is dropped | Read only: a later merge then refuses or asks again. Not changed |
| `whereis` describes one member of a view | Run: it names the author of the highest member. Its claims about holders were not examined |
| `ls --json` gives a view an id that `restore --at` rejects | Read only: `find_view_tree` accepts it |
| A voided purge leaves a file waiting; the page; fleets with 0.2.0 | Not tried here |
