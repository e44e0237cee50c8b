# adopt13-1: an adopted conflict copy publishes a purged file (open)

- **Found by** `testing/load/safe_verdict_load.py`, in the [checks of 0.5.0](../checks-of-0.5.0.md). A `clone` into a copy does the same in release 0.4.0.
- **How it shows.** A directory is copied while a file is in conflict. An admin purges that file, and a new member adopts the copy. The plain file is removed, but its conflict copy is committed as a new file and reaches every device.
- **Likely cause,** not confirmed by a fix. Adoption compares a file only with the versions of its own path, and a former conflict name has none. It should also compare `NAME.conflict-ID.EXT` with those of `NAME.EXT`.
- **Related, without a script.** A reader that adopted a copy before it had the latest content key listed a committed version as its own edit.
- **Test.** `crates/gannet-cli/tests/regressions/purge/adopted_conflict_copy_publishes_purged_file.py`
