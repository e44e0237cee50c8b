# operator9-9: `gannet@root` replaces another user's open file and takes its ownership

**Found by** the independent tester of the operator's tools and clients.

**How it showed.** An update replaced a file that another user's logger had open. The logger's next line was lost with no notice, and the file then belonged to root.
`gannet daemon`, started by root by hand, kept both versions and the owner.

**Cause.** The empty `CapabilityBoundingSet=` removed `CAP_LEASE`, which detects the writers of another user's file, and `CAP_CHOWN`.

**Fix.** The bounding set has these two, and `CAP_DAC_OVERRIDE`, `CAP_FOWNER` and `CAP_FSETID`, which root needs to replace such a file and keep its mode.

**Cost.** `gannet@root` can access every user's files, as root's other commands can. The daemons of other users gain no capability.

**Test.** `crates/gannet-cli/tests/regressions/daemon/root_daemon_unit_replaces_file_of_another_user.py` applies the set with `setpriv`. The effective sets of both kinds of daemon were checked once under systemd 252.
