# A reader's invalid seals hid a member's new work from everyone else

- **Found by** the independent tester of hostile input.
- **How it showed.** A reader started an epoch whose seals opened only for alice. She wrote under it, and the others stayed `pending` forever.
- **Cause.** `collect_facts` counted any seal of a current member as delivered, and only its recipient can check one.
- **Fix.** A writer or admin repeats a reader's seals once, except those to the reader itself and to devices that only it added. That costs 113 bytes per member for each epoch that a reader starts or shares. A writer's invalid seal is not repeated, nor does 0.3.0 repeat any: the recipient's status then has the problem `invalid_key` with the author, after whose removal the key is sent again.
- **Test.** In `crates/gannet-cli/tests/regressions/`: `members/reader_withholds_epoch_from_members.py`, `members/invalid_seal_is_reported_as_pending.py`.
