# network-2: The test of throttled UDP failed under load

**Found by** intermittent failures of `sync_and_clone_change_to_tcp_where_udp_is_throttled`.

**Symptom.** Over 1 MB of UDP in 13 of 30 runs, with 30 copies and 12 busy loops on one core.

**Cause.** The test was wrong. In traces of all 13 failures, both transfers changed to TCP. The test counted datagrams on the relay's side of the policer, including those that it dropped. A starved emulator forwards packets in batches, which look like a link of over 100 MB/s, so the relay's first jump sent up to 640 KiB per round trip into the policer.

**Fix.** The test counts what TCP carried: more than half of the 2 MB, as its old limit implied, and over 100 kB of each transfer. It no longer bounds the datagrams that the policer drops. The transport is unchanged.

**Test.** The same test passed 60 of 60 runs under that load.
