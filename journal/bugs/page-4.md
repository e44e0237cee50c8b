# The purge question omitted versions that cannot be erased

- **Found by** the tester of the page, in Chromium.
- **How it showed.** After "It cannot be restored", History restored a version of 26 bytes.
- **Cause.** A purge names only versions with blocks, and the question described only those.
- **Fix.** It also counts the earlier inline versions of the purged paths.
- **Test.** `crates/gannet-cli/tests/regressions/page/purge_question_omits_inline_versions.py`
