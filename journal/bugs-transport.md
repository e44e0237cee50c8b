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
