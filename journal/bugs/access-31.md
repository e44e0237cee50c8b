# Members dropped their only relay

- **Found by** the independent tester of membership and erasure.
- **How it showed.** A cutoff excluded the announcement, and members stopped syncing.
- **Cause.** An excluded announcement skipped the rule that another relay must hold the removal.
- **Fix.** That rule applies to it too. It still adds no remote.
- **Test.** `crates/gannet-cli/tests/regressions/members/excluded_announcement_drops_only_relay.py`
