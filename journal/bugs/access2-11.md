# `organization restore` granted nothing after an automatic revocation

- **Found by** the independent tester of the membership fixes.
- **How it showed.** It made 0 grants, and treated the device as a stolen one.
- **Cause.** The directory's withdrawal did not list the concurrent grant and its revocation, so they counted as a removal outside the directory.
- **Fix.** Operations that only follow from a marked removal are left out of that comparison.
- **Test.** `crates/gannet-cli/tests/regressions/members/restore_has_no_effect_after_automatic_revocation.py`
