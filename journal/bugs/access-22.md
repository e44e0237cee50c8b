# `--widen-cutoff` removed a third member

- **Found by** the independent tester of membership and erasure.
- **How it showed.** Carol, whom the removed admin had lowered, was removed and lost her synced files.
- **Cause.** The revocation of the role change took effect with its old cutoff, and its new grant was revoked.
- **Fix.** The lower grant stays, each such revocation is replaced by one with the current cutoff, and the command names the member.
- **Test.** `crates/gannet-cli/tests/regressions/members/widen_cutoff_removes_demoted_member.py`
