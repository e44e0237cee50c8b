# `invite list` showed the former role of a lowered invitation

- **Found by** the independent tester of faults.
- **How it showed.** An invitation that admits a reader was listed as `open admin`.
- **Cause.** The listing took the state from all grants of the key, and the role from the highest-ranked one, which was revoked.
- **Fix.** An ended, unused grant reports the role of the invitation's latest grant, and the listing takes the role with the state.
- **Test.** In `crates/gannet-cli/tests/regressions/`: `faults/invite_list_shows_former_role.py`.
