# files-11: a clone into an edited copy split a shapefile

**Found by** the independent tester of working files.

**Symptom.** The colleague's set lost its .prj, and `resolve` deleted that on every device.

**Cause.** Parts were adopted one by one. The commit then superseded the adopted parts, and was concurrent with the others.

**Fix.** A set is adopted only if none of its parts differs from the current set, or from that of one operation.

**Tests.** `crates/gannet-cli/tests/regressions/files/clone_into_copy_removes_set_parts.py`.
