# site14-2: A thrashing leader kept a follower's file from being held

- **How it showed.** The leader ran for 30 ms in every 1.1 s. A follower's file of 200 kB was not held after 70 s, on an idle uplink.
- **Cause.** The leader's heartbeats kept arriving, and the follower's timeouts assumed 4 kB/s, as in [site14-1](site14-1.md).
- **Fix.** A follower takes the rate from its own connection. The case takes 14 to 27 s.
- **Test.** `follower_without_a_capacity_takes_its_timeouts_from_its_connection`.
