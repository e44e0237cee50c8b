# `pin` right after `evict` never brought the files back

- **Found by** the independent tester of the core.
- **Showed.** The directory stayed without them, and the status was `safe`.
- **Cause.** The eviction left the checkout's cursor, which was valid again once the selection had its former digest.
- **Fix.** Tasks outside a checkout clear the cursor in the same state update. The upgrade clears it once. The next checkout examines every path.
- **Tests.** `regressions/custody/pin_after_evict_never_restores_files.py`.
