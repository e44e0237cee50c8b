# A device with two names was removed and granted in turn

- **Found by** the independent tester of membership and erasure.
- **How it showed.** Imports of one file gave the roles none, writer, none, writer.
- **Cause.** The omitted name's removal won, but only while the key had a role.
- **Fix.** A listed name wins over an omitted one, and over a removed one with an older invitation. Otherwise the removal wins every time.
- **Test.** `crates/gannet-cli/tests/regressions/members/renamed_person_is_removed_by_every_second_import.py`
