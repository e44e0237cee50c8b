# Bugs: the black-box promise check

`gannet-check` was written from the promises and the user documentation, without reading the product's source.
**It has found no bug in the product.** All runs used dev builds on a heavily loaded machine.

| Run | Fleets | Kills | Violations |
|---|---|---|---|
| `run --kills 3000 --jobs 3`, before edits during a sync were added | 18 | 3,522 | 0 |
| `run --kills 4000 --jobs 4 --seed 100 --steps 30` | 12 | 2,992 | 1, the check's own (below) |
| `run --kills 10000 --jobs 4 --seed 100`, stopped after 420 s | 48, and 4 incomplete | 9,722 | 0 |
| `run --kills 5000 --jobs 4 --seed 1000 --steps 4` | 63 | 5,272 | 0 |
| `run --kills 1200 --jobs 4 --seed 2000`, at fd40701 | 10 | 1,946 | 0 |
| `load` and `finish` on a `gannet-disk` disk, with discarded and torn writes alternating | 2 | 30 power losses | 0 |

The kills include those of idle servers at the end of a period of load or of an audit. In the run at fd40701,
1,053 ended a running command, 441 a relay and 452 a `serve`.

Besides the doctored records in its tests, the check was shown to fail on real processes: with the data directory
replaced by an earlier copy between two `load` runs, `finish` reported 18 violations.

## Bugs in the check and in tests

| Bug | Found by | Fix |
|---|---|---|
| `commit` exited 3 with "still being written". The inferred cause: another thread's child had inherited the load's write descriptor between fork and exec, and deferring such a file is documented. | Seed 109 with `--steps 30` | Files are written under a lock that excludes forks. Status 3 from `commit` is still a violation, and has not recurred. |
| A backup directly after a relay wipe found no directory. | The first run | The wipe leaves an empty directory. |
| `assert_recovery` in `disk_faults.rs` accepted status 3 from the first sync for any cause, a failed push included. Status 3 itself is right: P6 delays a file whose author has not finished uploading it. | Review against P4 and P6 | Status 3 requires pending files and no other error. Each pending file must be an incomplete upload of the other device, and the first device must have nothing left that is not held. |

## Design

- **A version is a path and a size.** No size is used twice for a path, so `log` and `ls` identify each write without any
  knowledge of the formats, and content is regenerated from the pair.
- **A lost edit is defined by what each edit saw.** The load records the version that it overwrote. During a sync it uses an
  atomic exchange, since a read followed by a rename could miss an update in between.
- **The content is incompressible, with a marker every 16 KiB.** Compressed cleartext would otherwise pass the scan.
