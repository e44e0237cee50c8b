# adopt12-1: an incomplete copy with its state deletes files everywhere (open)

**Found by** the [checks of 0.5.0](../checks-of-0.5.0.md).

**Symptom.** A new member clones into an interrupted copy of a colleague's directory, with its `.gannet/`. The missing file is deleted on every device, and a truncated one supersedes the whole one.
The verdict is `safe`, and both stay in the history. So it is with 0.4.0. Without `.gannet/`, the missing file is fetched and the truncated one is a conflict.

**Likely cause,** not confirmed by a fix. The copy's `state.sqlite` has the colleague's records, so the differences count as edits.

**Lead.** A home that has never had the repository could empty that state. A user who moves a directory with uncommitted edits to a new home would then get conflicts.

**Test.** `crates/gannet-cli/tests/regressions/access/incomplete_copy_with_state_deletes_files.py`.
