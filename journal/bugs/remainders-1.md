# remainders-1: a junior admin's removal in the directory is signed by a senior

**Found by** the independent tester of membership and erasure, as a lead.

**Symptom.** Ann lacked the rank to remove Bob, and her `organization remove` failed for his repository. After her own removal with the default cutoff, Alice's import about another person removed him, and named him.

**Cause.** The directory accepts any admin's entry, and each import completes the removals that it records.

**Fix.** An entry that only a former admin has written does not lower or remove an admin whom that author could not revoke. The import names that admin, and a current admin's repetition of the change applies it. While the author is an admin, a senior's import completes its removal as before.

**Test.** `crates/gannet-cli/tests/regressions/members/junior_admin_removes_senior_through_directory.py`.

**Two histories.** (1) Bob has left, and Ann records that with `organization remove`, which fails for her rank. She leaves later. (2) Bob should stay, and Ann runs the same command before she is removed. Both give the same entry, within the cutoff of her removal. In (1) Bob now stays until somebody acts on the warning. That follows the rule that a removal is final once a member who may make it has done so.
