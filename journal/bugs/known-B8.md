# A redirected invitation was synced

- **Found by** the independent tester of known issues.
- **How it showed.** `invite create > link.txt` in a working directory made a reader an admin elsewhere.
- **Cause.** Only paths in options were checked.
- **Fix.** Commands that print links refuse if standard output is a file in a working directory. A link that another program writes there, such as `tee`, is not detected.
- **Test.** `crates/gannet-cli/tests/regressions/members/redirected_invitation_is_synced.py`
- **Second fix.** A commit skips, as an error, a new version whose text has a secret key, or a link that the device does not know to have ended. Cost: the first 16 MiB of a changed text file are read once more. Not searched: compressed documents, images of QR codes, binary files that are stored in several blocks, and relay tokens, which teams share on purpose.
- **Its test.** `crates/gannet-cli/tests/regressions/members/redirected_invitation_is_synced.py` with `--tee`, `crates/gannet-cli/tests/regressions/members/file_with_secret_is_committed.py`
- **Third fix.** A link in a ZIP or gzip file, such as an office document, was still synced. A commit now searches their members, nested to a depth of 4, and XML also without its markup, since editors split a word into runs. Cost: up to 16 MiB are decompressed for each changed archive, the smallest members first. Not searched: what exceeds that, PDF files, encrypted archives and other compression formats.
- **Its tests.** `crates/gannet-cli/tests/regressions/members/invitation_in_compressed_file_is_synced.py`, `crates/gannet-cli/tests/regressions/members/secret_in_document_is_committed.py`, and those in `crates/gannet-workdir-rules/src/archive.rs`
