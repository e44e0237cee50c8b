# An expiry removed a member after a relay lost its data

- **Found by** the independent tester of membership and erasure.
- **How it showed.** The inviter's plain sync removed Bob, who had joined in time.
- **Cause.** One complete sync was taken as proof that no timely use existed.
- **Fix.** An invitation that was unused when a relay lost its cursor is never revoked automatically, and any other only once every configured relay was synced after its expiry. Cost: such an invitation relies on honest relays until `invite revoke`. A restore to a state after the inviter's last sync cannot be detected, and still needs `invite revoke`. Trusting the time in the redemption was rejected, since its author chooses it.
- **Test.** `crates/gannet-cli/tests/regressions/members/expiry_after_relay_restore_removes_member.py`
