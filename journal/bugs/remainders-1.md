# remainders-1: a junior admin's removal in the directory is signed by a senior (open)

**Found by** the independent tester of membership and erasure, as a lead.

**Symptom.** Ann lacked the rank to remove Bob, and her `organization remove` failed for his repository. After her own removal with the default cutoff, Alice's import about another person removed him, and named him.

**Cause.** The directory accepts any admin's entry, and each import completes the removals that it records.

**Not fixed.** That is also how a removal above one's rank is completed on purpose, and the entry has the same bytes.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/access/junior_admin_removes_senior_through_directory.py`.
