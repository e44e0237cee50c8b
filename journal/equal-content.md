# Equal content

**Problem.** Blocks are encrypted per repository and key epoch, so an equal file has another root. A device fetched files that it already had.

## Options

| Option | Result |
|---|---|
| One key for all content | Rejected unbuilt: a relay would see equal files across repositories, and a removed member could confirm guesses. |
| Treat a local file with the stated digest as the version | Rejected unbuilt: a writer could state the digest of another repository's secret, and the device would hold no blocks to serve or refill. |
| Encrypt the local file again, and accept it only if that gives the stated root | Built. A table maps 8 bytes of each digest to a repository and a position. |

A false root costs one encryption per key epoch, after which that digest is not tried again in that pass.

## Measurements

Real processes, one run each. "Before" is release 0.4.0.

| Case | Before | After |
|---|---|---|
| 50 MB that two devices import across a key change: received by the second | 52.8 MB | 0.2 MB |
| A 60 MB file for a relay whose disk has no room: sent | 43 MB | Under 0.05 MB |
| `join --adopt` with a copy of 62 MB: both directions | No such option | 32 kB |
| A 6 MB log is rotated after one more line: sent | 31 kB | 1.3 kB |

## What remains

- The second importer still uploads its own copy, 52.7 MB above. Its operation names its own root, which [custody](../docs/custody.md) requires a relay to hold.
- A version that is stored as a delta is not rebuilt from an equal file.
