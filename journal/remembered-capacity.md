# A device remembers the rate that arrived, not the spacing of packets

**Problem.** A reconnect is over within a few round trips, so the remembered capacity decides its time. That was the last estimate from packet pairs.
Time slots made it 197 to 244 times too high downward and 0.6 to 979 times upward. With bandwidth on demand it was a fifth of the capacity.

**Decision.** A device remembers the highest rate that arrived during half a round trip. Only a full link lowers it. The next connection starts at 1.5 times that rate, unless the link is lossy, shared or narrow,
and a low first estimate no longer pulls it below. The code is `crates/gannet-transport/src/throughput.rs`.

## Measurements

`GANNET_SEED=90000 cargo test --release -p gannet-transport --lib measure_reconnects -- --ignored --nocapture` runs 500 series of four reconnects per link in virtual time, with the transport alone.
Cells are floors at p99, and the part above 1.5 floors plus 100 ms. The first six links are those of `field-season.toml`. The design was developed on seed 0.

| Link | Later reconnects, before | After | After, seed 90000 | The first reconnect, seed 90000 |
|---|---|---|---|---|
| `steady` | 1.06, 0% | 1.14, 0% | 1.12, 0% | 1.45, 0% |
| `wifi_jitter` | 2.04, 4.9% | 1.78, 1.3% | 1.69, 0.7% | 2.48, 9.0% |
| `cell_swing` | 2.61, 4.4% | 2.26, 2.7% | 1.95, 2.5% | 2.12, 5.0% |
| `starlink` | 1.91, 0.5% | 1.67, 0.3% | 1.60, 0.3% | 2.39, 1.4% |
| `vsat_tdma` | 1.68, 7.1% | 1.34, 0.1% | 1.30, 0% | 1.59, 12% |
| `certus` | 1.92, 8.7% | 1.75, 2.6% | 1.73, 2.0% | 1.95, 13% |
| `vsat_on_demand` | 2.33, 69% | 1.60, 4.4% | 1.58, 4.5% | 2.35, 80% |
| `vsat_burst_loss` | 2.01, 3.5% | 1.99, 3.4% | 1.96, 4.6% | 2.07, 9.6% |

**Cost.** Behind a shallow buffer, the bytes sent rose from 1.38 to 1.53 times the payload. Behind a policer, misses went from 11% to 11.5%.

**The first reconnect is unchanged.** Without a memory it sends 12 kB and waits a round trip for a measurement. A device pays that once per relay, but the load generator's devices pay it in each first window.

| Step | Misses on `vsat_tdma` | `certus` | `wifi_jitter` |
|---|---|---|---|
| Before | 7.1% | 8.7% | 4.9% |
| The new memory | 1.3% | 4.7% | 2.8% |
| Also a start at 1.25 times it | 0.7% | 4.3% | 2.4% |
| Also no jump below that start | 0.1% | 3.0% | 1.4% |
| Bound: a sender without any rate limit | | 0.7% | 1.0% |

That bound is 0.5% on `cell_swing`. A rate that changes within the sync is why these links stay above the goal.

| Rejected | Result |
|---|---|
| Loss above 15% lowers the memory | No net gain |
| The higher start on shared links too | A memory that is too high then exceeded its test's bound on bytes |

## A route that lengthens

After a change from 40 to 700 ms, the window of the short path left as one burst per round trip. The burst arrived at the former rate, so the rule for a new [baseline](congestion-control.md#what-each-part-gains) saw no fall.
The rate now counts as at most one window per round trip. In virtual time that took 1.37 floors to 1.08. At 20 Mbit/s it remains 1.25 to 1.46. Raising the minimum round trip instead gave 1.17.

## A verdict on another network

Many networks have the same local address and round trip, so "UDP is dropped" misled on the next one. The first 2 bytes of the address token now depend only on the client's /24 or /48, and another value ends the verdict. No message grows.
A 0.4.0 relay's tokens change every minute, so with such a relay a network that answers probes and drops the rest is detected anew.
