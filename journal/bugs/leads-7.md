# leads-7: `Photos/` beside `photos/` made a case-insensitive device delete files

- **Found by** the independent tester of the earlier testers' leads.
- **How it showed.** Received files were deleted everywhere, and then committed under the other name.
- **Cause.** A listed name was accepted without claiming its spelling, so both were checked out into one directory.
- **Fix.** Every spelling is claimed, and the second is a name collision. Where listings lose letter case, a file that exists is never committed as deleted.
- **Test.** `crates/gannet-cli/tests/regressions/files/case_only_directories_cause_deletions.py`
