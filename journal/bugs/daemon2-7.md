# `complete` was printed while changes waited for their content key

- **Found by** the independent tester of the fixes of completion and retries.
- **Showed.** A received file was absent, and the status was `pending` with `waiting_for_key`.
- **Cause.** No list of problems examined the operations that could not be decrypted.
- **Fix.** Before each checkout, a live member records whether its tree has such operations, and reports `waiting_for_key`.
- **Tests.** `regressions/daemon/complete_although_changes_wait_for_key.py`.
