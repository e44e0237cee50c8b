# Testing power loss on one machine

**Problem.** A kill keeps the page cache, so it cannot show a missing fsync.

| Option | Verdict |
|---|---|
| A SQLite VFS | Sees neither the log, the packs, key files nor working directories. Not built. |
| FUSE | Sees everything, but needs privileges, and a killed test leaves a mount behind. Not built. |
| A preloaded library | Chosen. It needs no privileges and runs under the real binary. It misses raw system calls, which errs toward false alarms. |

The library need not track writes: an fsync copies the file to a durable image, and power loss restores the image, or mixes it with the current sectors.
Two strict rules found every durability bug: a name is durable only after its directory's fsync, and a failed fsync loses its pages for good.

The useful schedule was not "fault, then power loss", which passed from the start. It was "fault, one more process builds on the result, then power loss".

A mutation exposed a hole in the test. Removing the rewrite of a replayed group went unnoticed, since after a failed fsync the truncation always succeeded.
A disk that fails every call from one on catches that mutation, and at once found the same bug, unhandled, in the packs.

Runs: each of about 410 (history) and 465 (blocks) calls under an error, a full disk, a kill and a torn power loss; up to 1,500 flips per file; and 150 power losses
and 150 failing or full disks under a real relay and two devices, with no broken promise. Three of those six runs failed in the final convergence step because the test was wrong:
it required status 0 from the first sync, which rightly gives 3 when the other device has pushed an operation but not yet its blocks. That one sync may now give 0 or 3.
