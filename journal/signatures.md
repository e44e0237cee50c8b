# One signature per segment

**Problem.** A four-month catch-up is 300,000 operations, to be verified in 2 s on 2 cores. One Ed25519
verification takes 45 to 60 µs here, so one per operation is 14 s or more.

**Method.** `cargo run --release -p gannet-sync --example protocol_experiments` at commit `08d260f`: 60,000
operations of 150 bytes by 50 keys, decoded, hashed and verified with the production code on one core of a busy
machine. One signature per operation is the same format with segments of length 1.

| Run of one author | Signature per | Singly, µs per operation | Batch of 64 | Batch of 1,024 | Overhead bytes per operation |
|---|---|---|---|---|---|
| 1 | operation or segment | 46.6 | 18.2 | 10.8 | 72.9 |
| 4 | operation | 62.6 | 19.0 | 13.9 | 72.2 |
| 4 | segment | 16.3 | 6.8 | 2.8 | 20.5 |
| 30 | operation | 43.6 | 11.2 | 10.0 | 71.8 |
| 30 | segment | 2.1 | 1.3 | 1.0 | 5.3 |

**Each gain by itself.** At runs of 30, segments alone give 21 times and batching alone 4.4 times; together 43
times. At runs of 1, segments give nothing and batching gives all of the 4.3 times.

**Decision.** Both. A session verifies whatever has arrived since its last write as one batch, so batches grow
exactly when the receiver is the bottleneck. The worst case, 300,000 runs of length 1, needs 3.2 s of one core
for signatures, and no format avoids that.

**What it cost.** A replica cannot serve a prefix of a segment, and a dependency on the middle of one needs a
rehash of up to 32 KiB. Neither shows in profiles: dependencies nearly always name a segment's end, whose id is in the index.
