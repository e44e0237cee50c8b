# grants8-5: A late joiner stays blocked after an interrupted import (open)

- **Found by** the independent tester of the fixes of grants and imports.
- **How it showed.** Another admin ran `reconcile` before the import was repeated, and the device got no further grants. It is a remainder of [power6-4](power6-4.md).
- **Cause.** Probably that admin's `Block` names the device's key, and the recovered `Withdrawal` the invitation's.
- **Fix.** None yet.
- **Test.** `crates/gannet-cli/tests/regressions/power/interrupted_import_blocks_late_joiner.py`, expected to fail.
