# media14-2: An edit in place of received media, and then its deletion, counted as damage

- **Found by** random edits of received media.
- **How it showed.** `verify` failed, and `status` reported a lost version.
- **Cause.** The link count told an edit from damage, and the deletion had removed the second link.
- **Fix.** No loss in a plain file is damage. It evicts the version, which a relay holds and of which this device is no custodian.
- **Test.** `edit_in_place_before_a_deletion_is_no_damage`.
