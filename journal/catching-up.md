# A relay that has lost data, or has no space

## While a mirror refills it

**Problem.** A wiped or restored relay answered `Done` at once, and the device reported a match with a relay that lacked a day's work.

| Option | Verdict |
|---|---|
| Detect the rollback | A restored backup is consistent, so it looks like a relay that was merely down. Not possible. |
| Refuse connections until the mirror has finished | Pushes would wait for unrelated repositories. Not built. |
| Refuse only that repository | Every ordinary restart would fail some syncs. Not built. |
| **Take the push, postpone the final snapshot, and refuse after 5 s** | Built. After a plain restart a device only waits for the mirror's exchange. |

A relay that does not name its mirror learns of its loss from the first cursor that it cannot find. Until the mirror has reconnected,
it answers as if nothing were lost.

Two relays that follow each other refill 6 million operations in 4,000 repositories in 28 s on one machine of 8 cores. Both connections
carry some repositories, so 2.9 GB move for a history of 1.9 GB.

### With 4,000 devices connected

Taking every push was wrong at the fleet's size. Each device lost its cursor and uploaded its whole history beside the mirror, ships included. The write queue overflowed, which also closed
the mirror's connection. `fleet.md` has the figures before and after.

| Option | Verdict |
|---|---|
| Refuse every push without a cursor | New work in a small repository would not be held. |
| Withhold the tips until the mirror has finished | Each postponed exchange is polled every 50 ms, and there would be about 25,000. Not built. |
| **Refuse a push without a cursor of over 256 operations of other authors** | Built. In the test the relay receives under 50 kB instead of 378. |

The cost: new work in a larger repository waits until the mirror has supplied that repository, or goes to the other relay. The mirror still received 2.7 times its store.
Both mirror connections, repeated requests and devices' blocks contribute, in shares that were not measured. These refusals had been counted as `invalid_data`.

## While devices refill it

Six daemons that hold the same 13.7 MB sent 14.1 MB to a wiped relay. But a new file of 400 kB arrived after all 10 MB of old files of 100 kB: the refill's stream
listed the old roots, which then ranked as new work, smallest first. After a cursor reset, a stream now covers only the roots that are newer than the lost checkpoint.
That also cut the refill to 13.8 MB. A new file still waits for the old files of a smaller size class, because an ordinary offer does not say whether it is a refill.

## On a full disk

Recovery needed space to index the last acknowledged commits, and hid them until the next write. It now reads them into the
backlog, as a follower does. The test then found a second failure: SQLite truncates and regrows its shared-memory file at the first
open, so the relay did not start at all. It falls back to the `unix-excl` VFS, which keeps that file in memory and locks out other
processes until a restart.
