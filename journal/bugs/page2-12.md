# A writer could not remove her linked device on the page

- **Cause.** The page showed its removal controls to admins only.
- **Fix.** It also shows them where `Membership::can_remove` holds.
- **Test.** `crates/gannet-cli/tests/regressions/page/writer_cannot_remove_linked_device.py`
