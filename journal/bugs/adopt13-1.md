# adopt13-1: an adopted conflict copy publishes a purged file

- **Found by** `testing/load/safe_verdict_load.py`, in the [checks of 0.5.0](../checks-of-0.5.0.md). A `clone` into a copy does the same in release 0.4.0.
- **How it shows.** A directory is copied while a file is in conflict. An admin purges that file, and a new member adopts the copy. The plain file is removed, but its conflict copy is committed as a new file and reaches every device.
- **Cause.** Adoption compared a file only with the versions of its own path, and a former conflict name has none. The copy of a conflict that had ended returned in the same way.
- **Fix.** Each version in the history is also tried under its conflict names, which its operation's id determines. The next checkout then removes the copy.
- **Limit.** An edited copy, or a merged file that nobody committed an edit of, equals no version. It is the user's work as far as any device can tell, and is committed.
- **Related, without a script.** A reader that adopted a copy before it had the latest content key listed a committed version as its own edit.
- **Test.** `crates/gannet-cli/tests/regressions/purge/adopted_conflict_copy_publishes_purged_file.py`
