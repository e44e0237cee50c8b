# A purge silently omitted the versions that it could not decrypt

- **Found by** the fixer of access, from a lead of the independent tester of membership and erasure.
- **How it showed.** An admin that lacked an epoch's key purged a file. The versions of that epoch stayed readable, and neither `purge` nor `release list` named them.
- **Cause.** A purge lists only the versions that it can decrypt.
- **Fix.** While any operation waits for a key, `purge` names the path as unexamined, and says to sync and purge again. Refusing was rejected: a writer could then block every purge with one operation that nobody can decrypt. `release list` names those versions since [limits-7](limits-7.md).
- **Test.** `crates/gannet-cli/tests/regressions/purge/purge_omits_undecryptable_versions.py`
