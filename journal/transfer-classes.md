# Transfer classes

**Problem.** Content moved smallest first, and a request that was sent could not be overtaken. A 4.5 MB report waited behind
every smaller photograph, a save waited for the requests already out, media could spend a whole budget, and a file that
changed faster than the link never arrived. [The manual](../docs/transfers.md) has the order, and [blocks.md](../docs/specification/blocks.md#classes) the protocol.

## Options

Only the chosen option of each row was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a class comes from | A pure function of path, size, missing bytes and marks, computed when roots are listed | A stored class: every rule change, new version and request would rewrite rows. |
| Overtaking sent requests | The requester sends `Cancel` for later classes, and keeps what still arrives. A 0.4.0 holder understands that, and no byte is sent twice. | Reordering at the holder: it needs a new holder, and ids in each answer. |
| Offers | One window per class | One window: a save waits for the receipts of photographs. |
| Uploads to a 0.4.0 relay, which orders by size | State the square root of a document's size, and answer the outstanding requests with `Absent` | Offering no media while online: it wastes the link. |
| Starvation | A later class gets a turn after 8 MiB of overtaking | Ageing by time: short windows would reorder everything. |
| The budget's reserve | Reconnect in a restricted mode | Metering each class: requests already out overshoot. |
| A changing file | Keep the replaced want as a fallback until a newer version is complete | Always the newest: no version arrives. |
| Waiting files | The relay reports the roots completed since a cursor | Querying every want in each sync: 82 bytes each. |

## Measurements

Real daemons over `gannet-link` (`cargo test -p gannet-cli --test process -- --ignored --nocapture links::order::`). Each is one run of
an optimized development build, on a machine with a load above 100. "Before" is release 0.4.0.

Seconds until each of four 200 kB saves is visible, during twelve photographs of about 2.7 MB. The goal is the idle time plus two round trips.

| Link | Idle | Before | After | After, with a 0.4.0 relay |
|---|---|---|---|---|
| VSAT (600 ms), up | 4.7 to 4.8 | 30.2, 9.4, 7.0, 10.0 | 5.4, 5.4, 5.3, 5.4 | 9.9, 5.5, 9.0, 7.8 |
| VSAT, down | 2.2 | 4.1, 5.2, 4.1, 3.4 | 2.9, 2.8, 2.8, 2.8 | 2.7, 2.7, 2.7, 2.8 |
| Certus (800 ms), up | 6.6 to 14.0 | 90.0, 35.3, 15.2, 26.8 | 14.3, 16.0, 14.4, 8.3 | 14.7, 27.3, 19.0, 19.3 |
| Certus, down | 8.6 to 14.9 | Not recorded | 13.6, 14.2, 13.3, 16.5 | 13.4, 13.2, 19.1, 17.1 |

The Certus profile varies too much for four saves to decide the goal. Its downloads average 2.4 s above idle, where 1.6 s are allowed.
Twelve saves, in one later run, had these means when idle and behind photographs: VSAT 4.8 and 5.5 s up, 2.3 and 2.9 s down; Certus 9.4 and 12.7 s up, 11.0 and 12.7 s down.
So VSAT meets the goal, and Certus misses it by 1.7 s up and 0.1 s down, where single saves vary by about 3 s. Its rate falls to a quarter at times, and the bytes that are then in flight cannot be overtaken. That cause was not confirmed.
Before the `Absent` answers, the VSAT uploads to a 0.4.0 relay took 27.8, 7.9, 10.2 and 7.6 s.

| Case | Before | After |
|---|---|---|
| A 4.5 MB PDF among 365 smaller photographs, 700 kbit/s, 600 ms. Its bytes take 51.4 s. | After them all (computed) | 55.5 s up, 57.9 s down |
| The same, saved 15 s into the transfer | The same | 56.3 s, 56.4 s. With a 0.4.0 relay: 68.4 s, 56.3 s |
| A file that is rewritten faster than the link | No version | 6 versions up, 5 down; the last after 2.2 transfer times |
| An unchanged sync with 50,000 waiting files | 4.1 MB | Under 5 kB |
| A note after an import of 5,000 files of 3 kB, 500 kB/s | 27.9 s | 0.9 s |
| A clone of 10 MB of datasets and 60 photographs, 1 MB/s, 300 ms: the datasets open | 67.0 s | 12.5 s |
| The same clone ends | 67.0 s | 68.4 s |

The groups `starlink_camp` and `vsat_ship` of `workloads/field-season.toml`, with 16 devices each, `media_count = 1`, no recordings and one window of 140 s.
**The generator marked every run's timings invalid**, because the host was overloaded, and "before" is a release build. They show only large effects.
Each cell has the median and the maximum, in seconds. Seed 3501 ran twice before the change.

| Measure | Seed | Before | After |
|---|---|---|---|
| Work time, VSAT | 3501 | 3.0, 90.2; 3.0, 30.9 | 3.6, 6.8 |
| | 77 | 7.7, 11.1 | 3.5, 14.3 |
| Work time, Starlink | 3501 | 2.1, 6.4; 2.3, 10.2 | 1.3, 7.6 |
| | 77 | 0.5, 6.7 | 0.8, 4.6 |
| Media time, Starlink | 3501 | 5.2, 14.6; 7.6, 16.2 | 12.7, 18.9 |
| | 77 | 5.5, 17.7 | 6.6, 20.9 |

Starlink's work time shows no gain, and its media time is longer. Neither cause was found. Most VSAT media did not finish in the window.

## Wrong guesses

- Limiting media in streams to 16 KiB cost a 50 kB photograph its first flight. The limit is 64 KiB.
- A window of 32 offers for earlier versions cost 1,000 deltas many round trips. Only media has that window.
- Without a tie-break by age, the refill of a wiped relay delayed a new file.
- `NotGranted` was said to hold for every root, so it stopped all offers. For a removed device it holds only beyond the cutoff, which worked
  while offers followed the order of completion. It now drops only the later roots.
- The page counted a budget as spent only at its end, and so asked the user to stay online for media that waited at the reserve.

## What remains

[A later measurement](short-windows.md) has every goal and the causes of the misses. Files under 1 KiB compressed, and many small commits, still travel inside operations and cannot be overtaken.
