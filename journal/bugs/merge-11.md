# merge-11: a clone into a copy of a merged file stopped its merging

**Found by** the independent tester of merging.

**Symptom.** The clone committed the file with no parent, and every device then had a conflict that `resolve --merge` refused.

**Cause.** A view is no version, and cannot be computed before its members arrive.

**Fix.** A sync leaves an untracked file uncommitted while the view of its path is pending, and the checkout adopts it if it equals that view. `gannet commit` still commits it. Cost: a file that differs is committed one sync later.

**Second fix.** Every edit of a view records its digest, which costs about 45 bytes, and a copy with that digest is adopted as that earlier view.

**Limit.** A copy of a view that only release 0.3.0 edited, or nobody, is committed without a parent, as a visible conflict that deleting the copy ends. No operation has its digest.

**Tests.** `crates/gannet-cli/tests/regressions/merge/clone_into_copy_of_merged_file_breaks_merging.py`.
