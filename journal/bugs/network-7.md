# network-7: An idle daemon on TCP or HTTPS exceeded 3 MB a day

**Found by** the reader of the journal: the idle tests block TCP, so nothing measured it.

**Symptom.** About 4 MB a day by packet sizes, against the goal of 3 MB.

**Cause.** Each side sent a keepalive every 5 s.

**Fix.** A daemon asks its configured remotes for one every 10 s, and a relay asks the same of its clients. Neighbours keep their interval, and so do the answers to single syncs and mirrors.

**Cost.** An idle daemon on a stream notices an outage up to 5 s later. A relay of 0.3.0 still asks for 5 s.

**Test.** `crates/gannet-cli/tests/regressions/network/idle_daemon_on_stream_exceeds_daily_traffic.py`, also with `--https`.

The script first took the lowest window of 30 s, which could omit a keepalive. It now counts a window of at least 32 s as 30 s. A trace shows an exchange every 10.0 s, of 202 bytes on TCP and 254 on HTTPS: 1.7 and 2.2 MB a day.
