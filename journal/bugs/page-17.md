# Excluded work could not be kept after a removal by the recovery key

- **Found by** the tester of the page, in Chromium.
- **How it showed.** "Keep this work" failed, and no control took the key. Some excluded work was not reported at all.
- **Cause.** The control always signed with the device. The status listed only the excluded changes that it could decrypt, and a device that rotates the key does not seal it to members that it does not know of.
- **Fix.** The control asks for the recovery key if it is needed, and names the members that the work removes or lowers. The status reports excluded changes without a key too, so such a repository needs attention as one with readable excluded work does.
- **Test.** `crates/gannet-cli/tests/regressions/page/excluded_work_needs_recovery_key.py`
