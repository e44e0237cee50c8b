# site14-3: A camp's device reconnected 2 s after its neighbours

- **How it showed.** About 3% of a camp's syncs with photographs took 2.5 to 3 s instead of 0.3, always after the first window.
- **Cause.** A trial of TCP ended as the link went down. After a connection over TCP no first flight leaves, and a neighbour's report prompted a probe only behind a flight. The handshake waited for its next scheduled probe.
- **Fix.** A report makes any overdue handshake probe UDP. The needless trial [is rarer, and remains](../unsteady-links.md#false-trials-of-tcp).
- **Test.** `probe_request_makes_a_handshake_without_a_flight_probe_udp`.
