# `synced` and `complete` omitted an operation that was written on a full disk

- **Found by** the independent tester of clients.
- **Showed.** After space was freed, `complete` came up to 2 s before a received file.
- **Cause.** The append reached the log and the index write failed, so no notice was published, and the next exchange found no difference.
- **Fix.** Before the first `synced` of a connection, each history is compared with what was announced.
- **Tests.** `regressions/daemon/synced_and_complete_omit_operations_stored_on_a_full_disk.py`.
