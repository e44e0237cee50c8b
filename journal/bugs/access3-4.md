# Lowering a promoted admin dropped its relay

- **Found by** the independent tester of the second membership fixes.
- **How it showed.** Members stopped using the relay that it had announced.
- **Cause.** The lowering also revokes the grant from before the promotion, which counted as a removal.
- **Fix.** The revocations that directly continue a lowering belong to it.
- **Test.** `crates/gannet-cli/tests/regressions/members/lowering_promoted_admin_drops_announced_relay.py`
