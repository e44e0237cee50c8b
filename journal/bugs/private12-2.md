# A copy without `.gannetignore` sent its ignored files

- **How it showed.** After `cp -r DIR/*`, a clone into the copy committed the files that the repository ignores.
- **Cause.** The first commit precedes the checkout of the ignore files.
- **Fix.** An adoption writes the rules that the copy lacks to `.gannetignore.local`, like any received rules that are not checked out yet.
- **Limit.** An ignore file above 4 KiB has no content at that time.
- **Test.** `crates/gannet-cli/tests/regressions/members/adopted_copy_sends_ignored_files.py`
