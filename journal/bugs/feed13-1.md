# feed13-1: The incremental status omitted a conflict copy

- **Found by** a load script that restores an older history index, through the comparison in `verify`.
- **How it showed.** The verdict was right, but `carried_not_held` had 74 files instead of 75, and `verify` exited with 1.
- **Cause.** The status examines every file above the position that relays hold. It found those by the paths that operations change, which include no conflict name.
- **Fix.** `TreeChanges::add_paths_after` also adds the conflict copies above the position.
- **Test.** None of its own. `verify` makes the comparison.
