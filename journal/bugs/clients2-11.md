# A bare repository never merged small CSV files

- **Found by** the independent tester of clients.
- **Showed.** `cat` omitted a colleague's rows.
- **Cause.** Its only merge was in the computation of wants, which ends early if no operation names a root.
- **Fix.** A worker merges a bare repository whenever it would check out another. A single sync with nothing to transfer leaves the tree closed, so a conflict from 0.3.0 is merged at the next change, or at a daemon's start.
- **Tests.** `regressions/merge/bare_repository_never_merges_small_files.py`.
