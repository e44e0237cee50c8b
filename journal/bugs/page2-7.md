# A refused Create or Join left a key, directories and a name

- **How it showed.** A refused Create left a recovery key, which made a later repository around it skip its files. A used link left directories. Both renamed the device.
- **Cause.** Each was written before the relay had answered.
- **Fix.** A new recovery key stays in memory, and the name unchanged, until the relay has accepted. A join that admits the device nowhere removes the directories that it created.
- **Test.** `crates/gannet-cli/tests/regressions/page/refused_setup_leaves_key_and_name.py`
