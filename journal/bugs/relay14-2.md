# relay14-2: a full disk slowed every sync

**Symptom.** Once its disk was full, the relay of a tenfold storm completed a third of its syncs, with five of eight cores idle.

**Cause.** Each push with a file failed a write, and each failed write copied its error text into every connection's link under the block engine's lock.
With 14,000 idle daemons and 45 reconnects a second on a full tmpfs, that took 17% of the relay's CPU time, and an office waited 5.6 s for the relay at p99.

**Fix.** The engine keeps one error, with the first link that it does not concern. The same run then had 63 ms at p99 and 0.7%, on a busier machine. The tenfold storm was not repeated on a full disk.

**Test.** `failed_write_is_reported_only_on_the_connections_that_were_open` checks who is told. No test bounds the time. `gannet-relay-load` now counts a refused file as an error.
