# leads-10: A received rename made a private directory world-readable

- **Found by** the independent tester of the earlier testers' leads.
- **How it showed.** 0700 and 0600 became 0755 and 0644.
- **Cause.** The removal pruned the directory, and the new name got default permissions.
- **Fix.** A checkout prunes no directory that it is about to write into. A new file loses the group's and others' bits that a removed file with its content or name lacked, or that its directory denied. A file with both another name and other content, or whose content arrives in a later checkout, still gets the defaults.
- **Test.** `crates/gannet-cli/tests/regressions/files/remote_rename_resets_directory_mode.py`, `gannet-workdir tests::renames::received_rename_widens_no_permissions`
