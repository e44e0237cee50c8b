# A dropped repository stayed green

- **How it showed.** After `relay drop`, a connected daemon said `safe` until its next save.
- **Cause.** The relay checks its rules for each request, and an idle daemon sends none.
- **Fix.** A change of a rule closes the connections of the keys that it concerns. They dial again, and are refused or served.
- **Test.** `crates/gannet-cli/tests/regressions/page/dropped_repository_stays_safe.py`
