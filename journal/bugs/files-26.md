# files-26: A stale save of a workbook drops an update that changed only formulas (open)

- **Found by** the independent tester of inputs, as a lead.
- **How it showed.** The update left every directory with no notice, once a program had read it.
- **Cause.** Formulas are not part of the compared rows.
- **Still open.** Their text changes without an edit: an inserted row shifts references, and Excel shares one formula among cells that LibreOffice writes out. Comparing it would put users of the two programs in conflict at each turn. It needs a formula parser, which was not built.
- **Test.** `crates/gannet-cli/tests/regressions/files/stale_save_drops_update_of_formulas.py`
