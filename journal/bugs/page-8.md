# "Make reader" changed more than it said

- **Found by** the tester of the page, in Chromium.
- **How it showed.** It also lowered a linked phone and ended an invitation. "Make writer" then restored only the laptop.
- **Cause.** The question was a fixed text.
- **Fix.** It comes from `plan_role_change`, and names the lowered devices, the invitations that end, and the linked devices that a promotion leaves lower.
- **Test.** `crates/gannet-cli/tests/regressions/page/role_dialog_omits_linked_device.py`, `crates/gannet-cli/tests/regressions/members/role_change_names_its_effects.py`
