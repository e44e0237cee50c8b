# A sync removed a member whom another admin had invited after a removal

- **Found by** the independent tester of the third membership fixes.
- **How it showed.** The remover's plain sync revoked the member, with a warning.
- **Cause.** An invitation stated no origin, so it counted as a grant of 0.3.0.
- **Fix.** `invite create` states the origin, as `member add` does.
- **Test.** `crates/gannet-cli/tests/regressions/members/sync_removes_member_invited_after_removal.py`
