# The purge question overstated an admin's approval

- **Found by** the tester of the page, in Chromium.
- **How it showed.** An admin whom the purging admin had invited was told that it approves for other devices. They kept the content.
- **Cause.** The page checked the role, and not whether the two admins are independent.
- **Fix.** The question uses the rule by which replicas count a countersignature, and says when the others keep the content.
- **Test.** `crates/gannet-cli/tests/regressions/page/purge_question_overstates_approval.py`
