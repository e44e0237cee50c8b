# merging-6: a version that branches inside a merged run can never be merged

**Found by** the developer of the merge fixes, with the load script of the independent tester of the merge fixes. Release 0.3.0 has it too.

**Symptom.** A conflict with no choice, in 1 of 60 files of one run: two rows of one version are one row in another. Every row stays in a copy.

**Cause.** The first merge compares a run of CSV edits as a whole, and an edit of its view records those pairs. A later version that starts inside the run makes the next merge compare its parts, which can pair a similar record differently.

**Fix.** The combinations of rules that merge2-2 tries do not help, since both rules pair the parts alike. A last attempt takes each record that those edits changed for a deleted and an inserted one, so that only the earlier merge pairs it. Devices of 0.3.0 still list the conflict.

**Still open.** If both merges were edited, their recorded lineages contradict each other, and no comparison can change them. The load script still meets this message in about 1 of 150 files. Expected to fail: the variant `--two-merges`.

**Tests.** `crates/gannet-cli/tests/regressions/merge/branch_inside_merged_run_blocks_later_merges.py`.
