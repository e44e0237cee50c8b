# An import with a stale directory blocked a device

- **Found by** the independent tester of the second membership fixes.
- **How it showed.** The person got no further repository.
- **Cause.** Another admin's revocation had arrived before its withdrawal, so it counted as a `member remove`.
- **Fix.** Such a block lists its revocations in an optional field, and ends when withdrawals list them all. Release 0.3.0 ignores the field. A block that it wrote, or one for over a dozen repositories, needs `organization restore --device`.
- **Test.** `crates/gannet-cli/tests/regressions/members/import_with_stale_directory_blocks_device.py`
