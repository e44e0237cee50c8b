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

## Tests that failed on a loaded machine

Each ran in 3 to 14 copies on 2 cores of an overloaded machine, and with random pauses of its processes. The counts omit 16 paused runs that failed as the script that paused them lost its shell: their processes were killed, presumably by SIGHUP.

| Test | Cause | Change |
|---|---|---|
| `daemon_is_idle_after_a_failed_connection_or_exchange`, 2 of 9 runs | TCP wins a handshake if UDP is answered 50 ms late. Its keepalives exceed the limit, which is UDP's. Forcing TCP gives 1,212 bytes, as one failure did. | The test drops TCP until it measures. |
| The same, 2 of 18 runs after that change | The daemon started 27 and 30 s after its first refusal, which moved a retry into the window. In a later run, slow starts waited for the kernel's routing lock. Delaying `getifaddrs` by 28 s reproduces it, with 1,115 and 6,793 bytes: the daemon connected, and then waited for its interface monitor before its first commit. | The monitor starts first. With the same delay, at most 133 bytes (one run each). |
| The same, 1 of those 18 | 1,047 bytes against 1,040. Not traced. The suspect is pings that a starved relay answered late. | An unanswered keepalive is now repeated after a second. Its effect on this failure was not measured. |
| `upload_continues_without_a_timeout_after_the_local_address_has_changed`, 0 of 176 runs, and 1 of 19 with pauses | The upload ended before the address changed. `ip` needs the same lock. | The test pauses the relay during the change. |
| The same, by reading | The connection's source address was read by a later poll, after the log line that the test waits for. A change in between was never detected. | The handshake records it. |
| `daemon_replaces_its_connection_in_an_outage_and_not_in_a_pause_of_the_relay`, 0 of 24 runs, 0 of 6 with the daemon paused for 3 s, and 1 of 6 with the test's process paused | That process is the link emulator. If it stalls during the probes, the link has a real outage, and the daemon rightly disconnects. | None |
| `adopted_file_whose_version_is_a_delta_needs_only_the_changed_chunk`, 0 of 286 runs, and 0 of 85 with pauses | Unknown, and its output was not kept. Later, 1,338 runs at load averages around 100 passed, as did 834 of its steps alone, which received at most 1.06 MB of the 2.1 allowed. The suspect was the random chunker seed: the flipped byte can move a boundary. A model of the chunker puts that above the limit in 1 of 2 million runs, which is too rare. | None |
