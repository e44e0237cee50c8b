# grants8-5: A late joiner stays blocked after an interrupted import

- **Found by** the independent tester of the fixes of grants and imports.
- **How it showed.** Another admin ran `reconcile` before the import was repeated, and the device got no further grants. It is a remainder of [power6-4](power6-4.md).
- **Cause.** That admin's `Block` names the device's key, and the recovered `Withdrawal` only the invitation's.
- **Fix.** The repeated import also writes a `Withdrawal` for each key whose only grant in that repository is an excluded use of the invitation, and ends the blocks whose causes are then all listed. A key with a revocation of its own stays blocked.
- **Test.** `crates/gannet-cli/tests/regressions/faults/interrupted_import_blocks_late_joiner.py`.
