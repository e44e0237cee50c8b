# merge-9: a title line was taken for the header (also reports-5)

**Found by** the independent tester of merging.

**Symptom.** After a swap of columns below a title with commas, a colleague's latitude was under `lon`.

**Cause.** The real header was an ordinary record, so columns merged by position.

**Fix.** The header rule stays, since recorded lineages count records from it. A choice is needed if a version moved most values of a column to another, or if the heads order a second header differently. That covers files without a header too. The chosen merge keeps values by position, and must be corrected by hand.

Such findings are `Evidence`, which follows the encoded lineage, where 0.3.0 ignores it. It never affects the primary, so both releases assign the same ids. An edit that 0.3.0 made on a view has none, and gets only the checks of the heads. An automatic CSV merge also runs under the rules of 0.3.0, which doubles its time, and is refused if the records differ. A cached view is checked again after the upgrade.

**Tests.** `crates/gannet-cli/tests/regressions/merge/csv_title_line_is_taken_for_header.py`, `crates/gannet-cli/tests/regressions/merge/csv_title_row_is_parsed_as_header.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
