# The last device copy was freed with no warning

- **How it showed.** Freeing a file whose author had freed it too did not say that the relay had the only copy.
- **Cause.** The warning followed custody, which only an author has.
- **Fix.** It also follows the known holders, which include the author's report of its eviction. A row no longer says that no copy is known if no relay was asked.
- **Test.** `crates/gannet-cli/tests/regressions/page/last_device_copy_is_freed_without_warning.py`
