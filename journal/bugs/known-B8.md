# A redirected invitation was synced

- **Found by** the independent tester of known issues.
- **How it showed.** `invite create > link.txt` in a working directory made a reader an admin elsewhere.
- **Cause.** Only paths in options were checked.
- **Fix.** Commands that print links refuse if standard output is a file in a working directory. A link that another program writes there, such as `tee`, is not detected.
- **Test.** `crates/gannet-cli/tests/regressions/known/redirected_invitation_is_synced.py`
- **Still open.** A link that is piped through `tee` is synced. Expected to fail: `crates/gannet-cli/tests/regressions/known/redirected_invitation_is_synced.py --tee`.
