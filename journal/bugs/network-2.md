# network-2: The test of throttled UDP failed under load

**Found by** intermittent failures of `sync_and_clone_change_to_tcp_where_udp_is_throttled`.

**Symptom.** Over 1 MB of UDP in 13 of 30 runs, with 30 copies and 12 busy loops on one core.

**Cause.** The test was wrong. In traces of all 13 failures, both transfers changed to TCP. The test counted datagrams on the relay's side of the policer, including those that it dropped. A starved emulator forwards packets in batches, which look like a link of over 100 MB/s, so the relay's first jump sent up to 640 KiB per round trip into the policer.

**Fix.** The test counts what TCP carried: more than half of the 2 MB, as its old limit implied, and over 100 kB of each transfer. It no longer bounds the datagrams that the policer drops. The transport is unchanged.

**Test.** The same test passed 60 of 60 runs under that load.

**The bound on UDP.** A review found that nothing bounded the UDP traffic any more. In real time no useful bound is independent of load. What passes the policer is bounded by the policer, whatever the program does. What it drops depends on the capacity that the sender measures, which a starved emulator falsifies, and each pause of over 1.1 s restarts the period that detects throttling.

So `policer_receives_at_most_one_jump_before_throttling_is_measured` runs the same link and transfers in virtual time. Both together may send 1.1 MB, with the dropped packets. The upload sends 526 kB and the download 508 kB. The old test did not see the upload's dropped packets. The test in real time shows that the change to TCP follows.
A second review found this still weaker than the removed bound: it counts nothing after the first measurement, such as a late change or a return to UDP.

**After the second review.** The test in virtual time now counts until the change to TCP, a tick and a handshake after the measurement, within the same 1.1 MB.
The test in real time now also requires that TCP carried over 750 kB of one transfer. The old bound left about 490 kB of both transfers to UDP besides the jump. A late change or a return to UDP shows in both transfers, since one dialer serves both, whereas load would have to restart at least three periods of each.

**After the third review.** Two long pauses of the process could fail that bound. The test now measures the pauses on a thread of its own. A run that misses a bound fails the test unless it had a pause of over 0.5 s, and then another run must meet all bounds.
The test in virtual time also has the original bound of 1.0 MB on what the original test counted: all of the relay's packets, and the device's packets that pass the policer. With the device's dropped packets the total is over 1.0 MB, so that bound stays at 1.1 MB.

**After the fourth review.** The repetition also excused the bound that replaces the original one. Every run must now meet that bound, and that of 100 kB. Only a miss of the added bound of 750 kB is repeated after a pause.
