# An older Settings tab removed the budget

- **Found by** the tester of the page, in Chromium.
- **How it showed.** Saving an upload limit removed the shared budget that was set after the tab had loaded.
- **Cause.** The form sent every field.
- **Fix.** It sends only the edited fields, and the daemon keeps the others.
- **Test.** `crates/gannet-cli/tests/regressions/page/older_settings_tab_removes_budget.py`
