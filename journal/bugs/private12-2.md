# private12-2: an adopted copy sends ignored files (open)

**Found by** the [checks of 0.5.0](../checks-of-0.5.0.md).

**Symptom.** A copy made with `cp -r DIR/*` has the ignored files and no `.gannetignore`. `clone` and `join --adopt` commit those files, and every member receives them. So does `clone` of 0.4.0.
A copy with an older `.gannetignore` sends what only the current one ignores.

**Likely cause,** not confirmed by a fix. The adoption commits the copy's other files before the checkout writes the repository's ignore files.

**Lead.** Check those out first, or keep them as received rules in `.gannetignore.local`.

**Test.** `crates/gannet-cli/tests/regressions/access/adopted_copy_sends_ignored_files.py`.
