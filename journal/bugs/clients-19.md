# Content refused for a quota was reported as `pending`

- **Found by** the independent tester of clients.
- **Showed.** The status advised another sync.
- **Cause.** The record of a contact ignored the answers to offers.
- **Fix.** It now has the optional field `is_content_over_quota`, which the status treats as a full quota while that remote lacks blocks.
- **Tests.** `regressions/network/refused_content_is_reported_as_pending.py`.
