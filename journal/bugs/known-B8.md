# A redirected invitation was synced

- **Found by** the independent tester of known issues.
- **How it showed.** `invite create > link.txt` in a working directory made a reader an admin elsewhere.
- **Cause.** Only paths in options were checked.
- **Fix.** Commands that print links refuse if standard output is a file in a working directory. A link that another program writes there, such as `tee`, is not detected.
- **Test.** `crates/gannet-cli/tests/regressions/known/redirected_invitation_is_synced.py`
- **Second fix.** A commit skips, as an error, a new version whose text has a secret key, or a link that the device does not know to have ended. Cost: the first 16 MiB of a changed text file are read once more. Not searched: compressed documents, images of QR codes, binary files that are stored in several blocks, and relay tokens, which teams share on purpose.
- **Its test.** `crates/gannet-cli/tests/regressions/known/redirected_invitation_is_synced.py` with `--tee`, `crates/gannet-cli/tests/regressions/access/file_with_secret_is_committed.py`
- **Still open.** An invitation link in a ZIP or gzip file, such as an office document, is synced, and a reader can join with it. Expected to fail: `crates/gannet-cli/tests/regressions/access/invitation_in_compressed_file_is_synced.py`.
