# Ending one repository excluded a concurrent join from the others

- **Found by** the independent tester of the second membership fixes, as a lead.
- **How it showed.** The person lost every repository and the work in them, and needed a new link.
- **Cause.** A link works only through its first repository, so the import replaced it, and revoked it everywhere with an empty cutoff.
- **Fix.** Its grants in the person's remaining repositories stay until a device has joined, or it expires. The new link stays open too.
- **Test.** `crates/gannet-cli/tests/regressions/access/ending_one_repository_excludes_concurrent_join.py`
