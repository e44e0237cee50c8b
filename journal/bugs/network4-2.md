# network4-2: A daemon kept a captive portal's address after the sign-in

**Found by** the independent tester of the network fixes.

**Symptom.** No push for up to 5 min on a network that passes only port 443.

**Cause.** The portal's DNS answer was kept for 300 s. An unanswered UDP handshake also outlasted its timeout, and that attempt ignored a change of the network.

**Fix.** A failed handshake resolves the name again, at most every 2.9 s, and so does a change of the network or "Sync now". Those two also end an attempt that has passed its timeout. Resolving alone was not enough. Without such an event, HTTPS is still probed only every 180 s.

**Test.** `crates/gannet-cli/tests/regressions/network/captive_portal_address_blocks_daemon_after_sign_in.py`
