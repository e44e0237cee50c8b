# Ending one repository excluded a concurrent join from the others

- **Found by** the independent tester of the second membership fixes, as a lead.
- **How it showed.** The person lost every repository and the work in them, and needed a new link.
- **Cause.** A link works only through its first repository, so the import replaced it, and revoked it everywhere with an empty cutoff.
- **Fix.** See [access4-5](access4-5.md). A first fix left both links open.
- **Test.** `crates/gannet-cli/tests/regressions/members/ending_one_repository_excludes_concurrent_join.py`
