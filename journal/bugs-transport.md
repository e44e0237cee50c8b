# Bugs: transport and link emulator

| Bug | Found by |
|---|---|
| The kernel refused the TUN queue length, the emulator fell back to its proxy, and its per-packet tests skipped themselves and passed. Only a refused namespace falls back now, and CI forbids skipping. | The transport comparison, which refuses to run on the proxy. |
| Eight long UDP flows through a shallow queue lost up to half their packets without backing off. | The fairness measurement. |
| The loss response left the last uploader of a ship slow after the others had finished. | The virtual-time test of p99 per link class. |
| The TCP fallback sent a second first flight into a shared uplink whose UDP answer was only queued. | Comparing `auto` with `udp` on the ships' link. |
| The relay started every download a round trip late, because `Open` shared a frame with pushed segments. | A trace of stream offsets at the relay during a storm. |
| A path MTU below 1,260 let the handshake pass and then dropped every full packet. | Review. It has a virtual-time test. |
| The connection of a client whose link went down counted as sharing that link until it timed out. | Review. |
| The first QUIC comparison gave its server a default socket buffer and showed p99 of up to 24 floors. | Repeating one class alone. Those figures were discarded. |
| After one burst of loss the rate fell to a tenth, and the decaying estimate was then taken for 15% random loss. | A trace of the controller behind a policer. |
| A client that acknowledged packets while padding its first flight exceeded the datagram size. | The `transport_flow` fuzz target. |
| Delaying the TCP confirmation by 250 ms let delayed first flights of the same key replace a daemon's new connection. A long-lived connection now confirms at once. A one-shot sync keeps the delay, which saves the relay a wake-up; if replaced, it is told to retry. The first response, an extra push in the test, concealed the bug and was reverted. | `delayed_first_flights_do_not_exhaust_the_connections_of_their_key`, 8 copies on 3 cores: 4 of 48 runs failed, exactly those whose TCP connection was replaced, at an age of 179 to 225 ms. With the fix, 0 of 96. |
