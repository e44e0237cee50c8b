# power6-9: One I/O error let an update give a copied id to another feature

- **Found by** the independent tester of power loss and disk faults.
- **How it showed.** The sync exited 0 with the verdict `safe`, and no later sync asked.
- **Cause.** A failure of the check, or of the commit `Keep the ids of ...`, was only logged. The checkout then replaced the held file, which was the only evidence. Failed reads of a cached view or of a database's header counted as absence.
- **Fix.** After an I/O error, a full disk, damage or a lock timeout, that path alone is not updated, and the next checkout repeats the check. A reader, and a device without the content of the held version, still update it, since no attempt could succeed.
- **Test.** `crates/gannet-cli/tests/regressions/faults/write_error_skips_check_of_copied_ids.py`
