# remainders-1: a junior admin's removal in the directory is signed by a senior (open)

**Found by** the independent tester of membership and erasure, as a lead.

**Symptom.** Ann lacked the rank to remove Bob, and her `organization remove` failed for his repository. After her own removal with the default cutoff, Alice's import about another person removed him, and named him.

**Cause.** The directory accepts any admin's entry, and each import completes the removals that it records.

**Not fixed.** That is also how a removal above one's rank is completed on purpose, and the entry has the same bytes.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/access/junior_admin_removes_senior_through_directory.py`.

**Two histories.** (1) Bob has left, and Ann records that with `organization remove`, which fails for her rank. She leaves later. (2) Bob should stay, and Ann runs the same command before she is removed. Both give the same entry, within the cutoff of her removal. Ignoring it would leave Bob an admin in (1), against the rule that a removal wins, so the import signs it and names him. A refusal in Ann's command would not bind a stolen device or 0.3.0, and would end the documented way to remove above one's rank. `organization restore` undoes it.
