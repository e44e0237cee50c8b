# clients-2: A captive portal's address blocked every later sync over HTTPS

**Found by** the independent tester of the clients.

**Symptom.** Exit status 3 for good after one attempt before the sign-in.

**Cause.** The remembered addresses were reordered only for an unknown one, and the first address that accepts a stream wins.

**Fix.** The resolver's answer always comes first. An address that fails a handshake and is not in that answer is skipped for the rest of the attempt, since on a long link the portal would still accept first. It stays remembered, because the resolver may be the one that is wrong.

**Test.** `crates/gannet-cli/tests/regressions/network/captive_portal_address_blocks_sync_after_sign_in.py`
