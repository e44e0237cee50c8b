# clients-25: A leader's download limit held back its followers' content

- **Found by** the independent tester of the clients.
- **Showed.** With a leader limited to 5 kB/s, a follower lacked a 2 MB file after 130 s, on a 300 kB/s uplink that was 98% idle.
- **Cause.** The choice of the leader ignored rate limits, and a follower waits 4 times the transfer time of all needed content, at 4 kB/s without a remembered capacity.
- **Fix.** The high bits of the join number rank a device by its lowest rate limit, so it follows any device with a higher limit or none. The file now takes 8 s. The message format is unchanged, and 0.3.0 compares the numbers in the same way. Cost: 5 bytes in a limited device's announcement on the local network.
- **Second fix.** A follower with a still lower upload limit ranked below the slow leader. The join number now also holds the download limit, and content is downloaded first by the device with the highest one. Ranking leaders by it instead was rejected: a device with a low upload limit would then push the whole site's operations.
- **Limit.** A slow leader of 0.3.0 states no limit, so it still holds followers back. A cap of 5 T on the wait was considered and not built: a follower cannot tell a slow leader from a slow uplink without using the uplink, so every daemon would repeat each download that takes over 5 T.
- **Tests.** `regressions/network/slow_leader_delays_content_beyond_the_stated_time.py`, also with `--follower-upload-limit`; `device_that_arrives_later_displaces_only_a_leader_with_a_lower_rate_limit`.
