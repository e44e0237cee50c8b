# Undoing a removal left out a device whose join the removal had excluded

- **Found by** the fixer of the third membership finds, with `testing/load/organization_load.py`.
- **How it showed.** The import printed the used link again, and the person got no access until a second import. 0.3.0 does the same.
- **Cause.** The admission of a late use ran only in a sync that received operations.
- **Fix.** A sync also runs it while an invitation with an excluded use is open.
- **Test.** `crates/gannet-cli/tests/regressions/members/regranted_used_invitation_needs_second_import.py`
