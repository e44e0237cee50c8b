# network5-2: A captive portal that never answers delayed the daemon after the sign-in

**Found by** the independent tester of the second fixes to connections.

**Symptom.** On an HTTPS-only network the daemon pushed 149 s after the sign-in, unless an interface changed. 0.3.0 stalls too.

**Cause.** Only a failed handshake made the dialer resolve the name again. One that timed out kept the portal's address, which was dialled again with a doubled timeout.

**Fix.** While a stream's handshake receives nothing for 5 s and 32 of its round trips, the name is resolved every 5 s. A handshake with an address that the name no longer has then fails, once per connection attempt. The timeouts still double, so narrow links are unaffected.
A portal that holds connections to the relay's real address looks like a slow relay, and is still left only at the timeout.

**Cost.** One DNS query per 5 s while a handshake is silent.

**Test.** `crates/gannet-cli/tests/regressions/network/silent_captive_portal_blocks_daemon_after_sign_in.py`
