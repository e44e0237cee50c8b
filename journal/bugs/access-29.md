# `--cutoff` kept an operation that `log` showed as later

- **Found by** the independent tester of membership and erasure.
- **How it showed.** A thief's overwrite stayed, with "0 excluded".
- **Cause.** The cutoff used the order of admission.
- **Fix.** It keeps only what is earlier in both orders, since a thief can backdate the order of `log`.
- **Test.** `crates/gannet-cli/tests/regressions/members/cutoff_keeps_later_operations.py`
