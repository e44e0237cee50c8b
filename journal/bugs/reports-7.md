# reports-7: `--prefer` rejected the id from `member list`

**Found by** the independent tester of users' reports.

**Symptom.** It exited with status 1.

**Cause.** It compared only the author's displayed name.

**Fix.** It also accepts 8 or more digits of a device key.

**Tests.** `crates/gannet-cli/tests/regressions/members/prefer_ignores_listed_member_id.py`.
