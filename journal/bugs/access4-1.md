# A concurrent promotion and lowering overrode a removal

- **Found by** the independent tester of the third membership fixes.
- **How it showed.** The removed device stayed a member and read new work.
- **Cause.** The lowering's grant repeated the removed role with no known revocation, which the fix of access2-10 took for a deliberate addition.
- **Fix.** A grant is no such addition if its author knew an active higher grant of the key, or declared it a continuation.
- **Test.** `crates/gannet-cli/tests/regressions/members/concurrent_promotion_and_lowering_override_removal.py`
