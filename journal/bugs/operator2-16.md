# Lowering the announcer of a move returned members to the retired relay

- **Found by** the independent tester of the operator's tools.
- **How it showed.** A member dropped the new relay, and reached nobody who had moved.
- **Cause.** The revocation of a role change counted as the announcer's removal.
- **Fix.** An announcement ends only with a later revocation of its author's key that lowers no role. Release 0.3.0 still drops the relay, until a current admin announces it.
- **Test.** `crates/gannet-cli/tests/regressions/members/demotion_of_announcer_undoes_move.py`
