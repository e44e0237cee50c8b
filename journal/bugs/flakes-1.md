# flakes-1: After a short outage, a daemon stayed on TCP for 10 minutes

**Found by** one failure of `live_device_changes_to_tcp_when_udp_is_blocked_but_not_after_an_outage` under load.

**Symptom.** The device reconnected over TCP although UDP passed. Nothing was lost. With outages of 3.0 s to 9.9 s in steps of 0.1 s, the test failed 15 of 70 times without any pause. With its own 8 s and pauses of the process, it failed 1 of 100 times.

**Cause.** A UDP probe leaves with each TCP probe, but not with the kernel's retransmissions of that SYN. If the link returned just before one, TCP was answered alone, and its handshake started before the next UDP probe. Load shifts the probes toward the end of the test's outage.

**Fix.** If a stream took long enough for a retransmission, UDP sends its first flight, unless the last route was a stream. That time no longer counts as the path's round trip for UDP. The same sweep then passed 70 of 70 times. The failing test is unchanged.

**Cost.** If such a stream is the first answer, UDP is silently dropped, and the last route was UDP or unknown, TCP waits once for 1.25 times its connect time and one round trip more.

**Remaining.** TCP still wins a handshake by design if UDP's answer is late by several round trips.

**Tests.** `live_device_uses_udp_if_a_retransmitted_syn_is_answered_first` failed 18 of 20 times without the fix. `live_device_uses_a_retransmitted_syn_if_udp_is_blocked` covers the fallback. HTTPS takes the same code path, and has no test of this case.
