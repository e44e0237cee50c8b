# A reader's edit read "Held by relay"

- **How it showed.** The row of an edited file described only its committed version.
- **Cause.** The listing did not look at the working file.
- **Fix.** It lists the changes among the files of its page, and such a row says that the change is only here.
- **Test.** `crates/gannet-cli/tests/regressions/page/edit_of_reader_reads_held_by_relay.py`
