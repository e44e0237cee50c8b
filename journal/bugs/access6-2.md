# A purge with a rotated key was half applied

- **Found by** the fixer of access, from a lead of the independent tester of membership and erasure.
- **How it showed.** `purge --recovery-home` with the organization's former key wrote the purge, approved it locally, and said that this device was removed.
- **Cause.** The check of the key accepted a revoked member.
- **Fix.** It requires a key that is not revoked, before anything is written.
- **Test.** `crates/gannet-cli/tests/regressions/purge/purge_with_rotated_key_is_half_applied.py`
