# A restored relay locked out a member whose invitation had expired

- **Found by** the independent tester of the core.
- **How it showed.** After a restore to before the join, each sync said that the relay did not know the device.
- **Cause.** The grant chain's invitation was checked against the current time.
- **Fix.** The second half of a ticket is now bound to its holder's key, and a relay issues one when it accepts a chain. With it, an expired invitation that is not revoked still leads to that key. Re-creating a repository checks the first 16 bytes, so earlier tickets work. A device whose invitation an admin revoked as expired before it synced again needs `member add`.
- **Test.** `crates/gannet-cli/tests/regressions/members/restored_relay_locks_out_invited_member.py`
- **Migration.** A checkpoint of 0.4.0 or earlier marks its ticket as legacy. The next exchange of an invited device carries its grant chain, which a relay answers with a bound ticket. A relay that is restored before that exchange still refuses the device, for the reason below, so the case now syncs once after the upgrade.
- **Its test.** `crates/gannet-cli/tests/regressions/upgrades/restored_relay_locks_out_member_of_0_3_0.py`.
- **Two histories.** (1) Bob joined in time through a relay of 0.3.0. (2) Somebody with the expired link, and a ticket of that relay, joins after the restore and states an earlier time. A ticket of 0.3.0 names no key, and the restore has lost the relay's record of the join, so the relay receives the same bytes.
