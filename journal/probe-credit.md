# A daemon probes faster with the budget that it saved while connected

**Problem.** A device waits 0.6 s at the median between the silent return of its link and its next probe. The interval of 1.25 s is what 3 MB a day permit if the link is down all day.
A device that is connected for part of the day left that part of the budget unused.

**Decision.** Time connected over UDP is credit for faster probes in the next outage. The code is `crates/gannet-transport/src/dial/credit.rs`. It replaces the rule of 40 faster probes after a short outage.

| Before the outage | Factor | Mean wait |
|---|---|---|
| No connection since the daemon's start | 1 | 0.62 s |
| 5 minutes connected, and outages of 5 minutes | 1.5 | 0.42 s |
| 30 minutes connected, during the first 10 minutes of the outage | 4 | 0.16 s |
| An outage of 10 s | 3.5 or more | 0.18 s or less |

The waits are **computed from the intervals, not measured**. A test checks on 800 cycles that the probes never exceed those of one uninterrupted outage. Credit carries over from the previous day, by 42 kB at most.

Neighbours notice an outage together, so their probes were in phase. Each now shifts its own by a random part of the interval, and N devices find the link after 1.25 / (N + 1) s on average. That needs a local network that stays up.

## Options

| Option | Verdict |
|---|---|
| A shorter interval for all | Exceeds 3 MB a day |
| A probe that carries the handshake | [Adds 2 s to the mean wait](remembered-networks.md#probes), to save 0.05 to 0.8 s |
| Credit for time on TCP too | A stream's keepalives already use 2.0 to 2.3 MB a day through a proxy |
| Spend the credit at the highest rate from the start | Helps only outages of a few minutes. It is spread over twice the previous outage instead |

## What it does not do

The first answer still takes a probe and a flight. The saving is 0.2 to 0.46 s of waiting, which exceeds a round trip on broadband, Wi-Fi, cellular and Starlink, and not on VSAT or Iridium.
An outage of hours ends at the regular interval. A lost probe costs one more interval, which explained 47 of 285 misses on Wi-Fi in a full run.

## A relay that restarts

Idle daemons needed up to 74 s to return after a relay's SIGKILL. A relay that starts under 140,000 handshakes ignores some first flights, and a device doubled its wait after each, as it must when its own flight fills a narrow queue.
The probe's round trip tells the two apart. Without a queue, the wait now doubles with every eighth loss, so each of the first eight copies waits 1 to 2 s. This was not measured at that size.
