# network4-1: A neighbour's rate limit held back a download from the relay

**Found by** the independent tester of the network fixes.

**Symptom.** A follower received 600 kB at 2 kB/s from its leader, while the relay had no limit. It was a regression of the fix of clients-21.

**Cause.** The requests went over the connection that the leader had dialled. Only the other connection is marked as a neighbour's; it had no requests, so it never counted as slow and kept the root from the relay. With all blocks assigned, no relay asked for a permit either.

**Fix.** A neighbour is slow if any of its connections is, and the permits of its roots are then requested. Its stream stays exclusive only at the same minimum rate. A change to streams alone did not fix the first case. Cost: such content may cross the uplink twice.

**Test.** `crates/gannet-cli/tests/regressions/network/peer_rate_limit_holds_back_relay_download.py`
