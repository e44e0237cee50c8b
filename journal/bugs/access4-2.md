# The confirmation of a timely use admitted a removed person

- **Found by** the independent tester of the third membership fixes.
- **How it showed.** The remover's own sync made the person a writer again.
- **Cause.** A removal writes nothing to a repository in which the invitation has ended, and the admission of access2-9 read only that repository.
- **Fix.** The admission needs the directory to give that role. For an invitation outside a directory, no repository of the device may have removed the key. An admission states its origin, so a concurrent remover's sync ends it. Cost: a key that was removed from an unrelated repository needs `invite revoke`.
- **Test.** `crates/gannet-cli/tests/regressions/members/timely_use_admits_removed_person.py`
