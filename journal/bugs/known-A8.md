# A refused Create left a repository on the relay

- **Found by** the independent tester of known issues.
- **How it showed.** After a Create in a read-only directory, a recovery joined two repositories with one name.
- **Cause.** The repository was pushed before its directory was created.
- **Fix.** Create first writes a probe in the directory. An empty repository can still remain if the disk fails, or the daemon stops, between the push and the registration. Those that 0.3.0 left stay until they are left.
- **Test.** `crates/gannet-cli/tests/regressions/custody/refused_create_leaves_repository_on_relay.py`
