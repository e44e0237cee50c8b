# files-26: A stale save of a workbook drops an update that changed only formulas

- **Found by** the independent tester of inputs, as a lead.
- **How it showed.** The update left every directory with no notice, once a program had read it.
- **Cause.** Formulas are not part of the compared rows.
- **Why it stayed open in 0.4.0.** Their text changes without an edit: an inserted row shifts references, and Excel shares one formula among cells that LibreOffice writes out. Comparing it would put users of the two programs in conflict at each turn. It needs a formula parser, which was not built.
- **Fix.** Each distinct formula of a document is a record: its functions, operators, numbers and strings, without references, spaces or a program's prefixes. Shifted and shared formulas therefore give the same records. An update that changes only a reference, or only to a form that another cell has, is still not seen.
- **Test.** `crates/gannet-cli/tests/regressions/saves/stale_save_drops_update_of_formulas.py`
