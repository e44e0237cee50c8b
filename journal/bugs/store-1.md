# store-1: a relay that started on a full disk never accepted operator commands

**Found by** the independent tester of storage, as a lead.

**Symptom.** `relay usage`, `block` and `drop` could not connect until a restart, even after space was freed.

**Cause.** The relay tried once to write `control.json`, and closed its listener if that failed, as it does when the spare file is absent.

**Fix.** The relay deletes the stale file first, keeps the listener, and retries the write every second.

**Test.** `relay/relay_commands_work_after_start_on_full_disk.py`.
