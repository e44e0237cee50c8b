# faults8-5: A reopened conflict ignored a change of its copy

- **Found by** the independent tester of the fixes for I/O errors, full disks and kills.
- **How it showed.** After a failed or killed `resolve --merge`, a deleted copy returned, and a further edit of it was left out of the merge.
- **Cause.** The recovery of power6-13 ran at the next command, ignored the working file, and left its record on a deleted base.
- **Fix.** A merge whose commit fails recovers at once. Recovery leaves a changed copy alone, and checks out after it reopens a conflict. Cost: the first command after a killed merge, even `status`, may run that checkout, and one case of power6-13 is open.
- **Test.** `crates/gannet-cli/tests/regressions/faults/reopened_conflict_ignores_change_of_copy.py`
