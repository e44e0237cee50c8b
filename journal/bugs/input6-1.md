# A grant that named a relay's key locked every member out of that relay

- **Found by** the independent tester of hostile input.
- **How it showed.** After a removed reader pushed an unbound grant of the relay's pin, every sync failed with "the remote is a device that was removed". A grant of their keys also stopped a mirror, ended a courier, and ended the trust in a linked device or an inviter.
- **Cause.** `MemberState::Revoked` covers every key that an admitted grant names, even if that grant never had effect.
- **Fix.** A remote or mirror counts as a device if it has signed a log or a key binding (`is_proven_device`). For an unbound grant alone, as release 0.1.0 wrote, it does so only without a token and a ticket. A grant that a replica admitted after the revocation that excludes it is void (`Membership::is_void`), and no longer counts as a removal for couriers, links and inviters. Members and effective operations are unchanged.
- **What remains.** A grant that a replica admitted before the revocation made that key a member there, and cannot be told from one whose holder is a thief. It still ends a courier or a link, and stops a member that has neither the relay's token nor its ticket. Devices and relays of 0.3.0 keep the bug, and refuse such a courier.
- **Test.** In `crates/gannet-cli/tests/regressions/`: `members/removed_device_locks_members_out_of_relay.py`, `members/grant_of_mirror_key_stops_mirroring.py`, `bundles/void_grant_ends_courier_and_link.py`.
