# First contact, reset cursors and unchanged repositories

Figures: `cargo run --release -p gannet-sync --example protocol_experiments` at commit `08d260f`. The session is the production
code. The two alternatives are small implementations that count bytes and messages.

## With no cursor

**Problem.** After a relay's wipe or rollback, or on meeting a new peer, the initiator states the tip of every log.

| Logs, changed | Full frontier, bytes up | Range-based, bytes (round trips) | Rateless IBLT, bytes |
|---|---|---|---|
| 17, 0 | 1,100 | 20 (1) | 75 |
| 17, 8 | 1,100 | 1,388 (2) | 1,650 |
| 1,000, 0 | 67,000 | 20 (1) | 75 |
| 1,000, 10 | 67,000 | 6,200 (2) | 2,400 |
| 1,000, 300 | 67,000 | 76,040 (2) | 64,050 |
| 1,000, 1,000 | 67,000 | 137,420 (2) | 204,000 |

The measured session totals were 3,471 and 86,235 bytes, because one key wrote every log in the experiment and so the first flight
was also full. The frontier column is 67 bytes per log. The alternatives' round trips come *before* the first segment can flow,
where the frontier needs none.

**Decision.** The full frontier. The mean repository has 17 logs, where nothing can save more than 1 kB. In the widest, the
alternatives win only below about 30% changed logs, and a daily sync of 1,000 active writers is far above that. It happens once per
reset. A fresh clone states nothing at all.

One cheap gain was taken: the responder's dictionary starts with the stated tips, so its reply for 1,000 equal logs is 1,908
bytes instead of 67,000.

## Unchanged repositories

**Problem.** 500 repositories must take no more round trips than 8. The first congestion window is about 14 kB.

| Option | Bytes up for 500 | If one changed |
|---|---|---|
| Full id, 32-byte cursor digest (computed) | 34,500: a second round trip | No extra cost |
| One digest for all (computed) | about 40 | A second round trip, to find which |
| 8-byte id prefix, 8-byte digest, implied Tips and End (measured) | 9,993, and 7,493 down | No extra cost |

**Decision.** The third. A device with hundreds of repositories nearly always has one that changed, so the single digest would
add a round trip to the common case to save 10 kB in the rare one. The cursor digest confirms the prefix, and a miss falls back to
the full id. Both sides together spend 2 ms on 500 repositories, and 21 µs on 8 (153 bytes up, 113 down).
