# files2-9: A moved file whose content had to be fetched became world-readable

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** 0600 in 0700 became 0644 in 0755.
- **Cause.** One checkout removed the old name and a later one wrote the new name, but the denied permissions lasted for one checkout.
- **Fix.** A checkout stores them for each path that it leaves waiting or blocked. It also stores them before its removals, since a kill after those lost them.
- **Test.** `crates/gannet-cli/tests/regressions/files/move_with_large_edit_widens_permissions.py`, and that of [files3-5](files3-5.md)
