# storage10-5: `verify` and `leave` pass an invalid version that 0.3.0 compacted

**Found by** the independent tester of beddd7a0.

**How it showed** 0.3.0 committed an edit on forged blocks and ran `compact --trust-relay`. After the upgrade, `verify --repair` reported 0 errors, the verdict stayed `safe`, and `leave --trust-relay` succeeded. No member can read the edit; its working file stays. storage9-8 says that `verify` ends this. c2abd181 has it too.

**Cause** `check_own_versions` skips incomplete content. Only `evict` calls `list_unreproducible_paths`, and it does not record its result.

**Fix** In a home that has written with 0.3.0 or earlier, `check_own_versions` also records a compacted version whose working file has its digest and does not give its blocks. [storage9-8](storage9-8.md) runs that check once.

**Test** `upgrades/leave_abandons_invalid_version_that_0_3_0_compacted.py`
