# The recovery key removed the device that used it

- **Found by** the tester of the page, in Chromium.
- **How it showed.** A linked tablet removed the lost creator and itself, so no admin device was left. From a third device, the tablet was removed without being named.
- **Cause.** A removal took every linked device, and the dialog only counted them.
- **Fix.** A removal never takes the acting device as a linked one. The dialog names each removed device with its repositories.
- **Test.** `crates/gannet-cli/tests/regressions/page/recovery_key_removes_acting_device.py`, `crates/gannet-cli/tests/regressions/members/recovery_removal_removes_acting_device.py`
