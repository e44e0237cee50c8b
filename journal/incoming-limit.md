# False alarms of the limit on uploads

**Problem.** In [the main job with 122 daemons](field-season-after-second-changes.md#the-media-regression), the offices' media time rose from 1.3 floors to between 1.6 and 13 at the median. Thin links hardly changed.

## Cause

A relay that logged each sample of its link's controller showed it in one run. The link of 250 MB/s carried 7, and the relay took it to be full.

1. The **mean** loss of the uploading sites passed 5%. Among 16 to 30 sites, two slow starts or one handover suffice.
2. The relay then limited its requests to 3.3 MB/s, and booked all unanswered ones as a debt. Each thin link has a first window of 2 MiB, which takes it up to a minute.
3. Until that debt was paid, 20 s later, nobody was asked for a block, and the controller took no sample. The thin links had their requests already, so only fast ones waited.

| Statistic of the sites' losses | Samples of 16 or more sites above 5%, in two runs |
|---|---|
| Mean | 29 of 81; 15 of 69 |
| Weighted by bytes | 21; 21 |
| **Median** | 0; 1 |

## Changes

The same command with seed 4701, for 45 s, without recordings and large checkouts. Each row is one run of a development build on 8 cores that other work overloaded, so only the waits for requests mean much.

| Build | Office media floors, p50 | Share of that time without a request | A limit was in force |
|---|---|---|---|
| Before | 14.4 | 71% | From 7 s on |
| The median; earlier requests count as they arrive | 1.85 | 52% | From 7 s on |
| Also: no first window of 2 MiB under a limit; a sample without loss always counts | 2.15, with a starved relay | 10% | Never |

The wrong guess was that the median suffices. A stall of the emulator or the relay makes most sites lose packets in two samples, so a false alarm must also be cheap.
In the second row, thin links that connected under the limit still spent it on their first windows. No run had a false alarm after the third change, so its gain by itself is not measured.

On 32 idle cores, the whole command then gave 1.19 floors with seed 4701 and 1.22 with seed 4703, with valid timings and no violation.

`full-incoming-link.toml` still finds a link that is full. On the overloaded machine, pushes took 69 ms at the median and uploads moved 19 MB/s, against 54 ms and 20 MB/s in the better of two runs before.

A recording that was missing after verification, in one run with the regression, was probably still waiting for the relay's requests. Its logs were not kept.
