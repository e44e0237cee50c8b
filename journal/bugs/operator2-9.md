# `offline_volumes` never returned to 0 after a failed disk was removed

**Found by** the independent tester of the operator's tools.

**Symptom.** The documented alert fired permanently, also after the refill and `--repair`.

**Cause.** The metric counted every volume that the index had ever known.

**Fix.** It uses `list_missing_volumes`, which came with the fix of [operator-4](operator-4.md): a volume counts only if it is configured, or was online when the store was opened.

**Test.** `relay/removed_volume_stays_offline.py`.
