# operator9-5: A daemon misses a slower link that drops UDP

**Found by** the independent tester of the operator's tools and clients.

**How it showed.** A daemon had last used UDP with a round trip of 40 ms. After an outage of 8 s, the link returned with 1.2 s and dropped UDP. The daemon did not connect for 13 minutes, while `sync` took 7 s. Release 0.3.0 does the same.

**Cause.** `compute_lifetime` ended a TCP probe after 950 ms, except every 32nd. An unlikely route is probed every 25 s.

**Fix.** Each TCP probe of an unlikely route lasts 1.95 s, which covers one repeated SYN. That adds 0.21 MB a day over IPv4 and 0.28 MB over IPv6 while the link is down
(computed from packet sizes), and stays within 3 MB. A link that returns with a round trip above 1.95 s and no UDP still waits for every 32nd probe.

**Test.** `crates/gannet-cli/tests/regressions/network/daemon_misses_slower_link_without_udp.py`
