# Two people with one name were merged

- **Found by** the independent tester of membership and erasure.
- **How it showed.** Rows with two email addresses were imported if their device counts differed.
- **Cause.** The address was keyed by the whole device list.
- **Fix.** It is keyed by each device.
- **Test.** `crates/gannet-cli/tests/regressions/members/import_merges_two_people_with_one_name.py`
