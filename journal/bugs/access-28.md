# access-28: a merged file was judged by one of its versions

**Found by** the independent tester of access and purges.

**Symptom.** `report` omitted a file whose rows were only on this device, and `evict` removed it.

**Cause.** A view has no root, and has the author and position of its highest member.

**Fix.** `whereis` and `report` give the member with the fewest copies. `evict` and `status` examine every member.

**Tests.** `crates/gannet-cli/tests/regressions/merge/merged_file_hides_single_copy.py`.
