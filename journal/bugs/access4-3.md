# A removal waited for another admin's lower role, and was never applied

- **Found by** the independent tester of the third membership fixes.
- **How it showed.** `organization remove` failed, and no later sync removed the person.
- **Cause.** The fix of access3-3 deferred every change of a grant whose recorded revocation had not arrived.
- **Fix.** A withdrawal says in an optional field that it only lowers a role. A removal does not wait for that, and overrides it when it arrives.
- **Test.** `crates/gannet-cli/tests/regressions/members/removal_that_awaits_lowering_is_never_applied.py`
