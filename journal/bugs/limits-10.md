# limits-10: a current reader can block a colleague's key in the organization

**Found by** a review of the journal, as a remainder of [input6-10](input6-10.md).

**Symptom.** A reader ran `member add` and `member remove` with a colleague's key. The next import gave that colleague no repository, with a warning that advises `organization restore --device`.

**Cause.** Those operations equal the ones of a reader who removes a stolen tablet of their own.

**Fix.** A non-admin's removal ends only its own link. It blocks the key in imports unless the directory lists the remover for another person than that key, so an older file still does not bring back a stolen tablet.

**Test.** `crates/gannet-cli/tests/regressions/members/reader_blocks_key_in_organization.py`.
