# Link emulator

**Problem.** Slow start, retransmission and queues decide a short sync, and a byte proxy has none of them. The kernel used for development
has no netem, and a storm needs about 4,000 links, for tasks of one process and for unmodified child processes.

| Option | Verdict |
|---|---|
| A namespace and a veth pair per site | Thousands of namespaces, and still no delay or loss without netem. Not built. |
| One TUN interface; a device picks its link by source address | Child processes would need an option or a namespace each, and site-to-site traffic would take the loopback route. Not built. |
| **One TUN interface; the destination address picks the links** | A route is just a `HOST:PORT` for the URL, which is also all that the proxy fallback can offer. Devices of a site share a source address, as behind NAT. |

A link is arithmetic on one `busy_until` time per direction, so the same model runs in the transport's virtual-time simulation.

`cargo run --release -p gannet-link --example validate_links`, expected / measured, on a machine at full load:

| RTT, ms | Rate, kbit/s | Full queue, ms | Loss, % of 10,000 |
|---|---|---|---|
| 30 / 30.4 | 100,000 / 100,002 | 30 / 30 | 0 / 0 |
| 50 / 50.5 | 80,000 / 80,051 | 50 / 50 | 0.5 / 0.50 |
| 150 / 150.8 | 5,000 / 4,988 | 150 / 149 | 1 / 1.17 |
| 650 / 651.4 | 2,000 / 1,999 | 650 / 648 | 0.5 / 0.56 |
| 800 / 801.7 | 352 / 350 | 1,090 / 1,088 | 1 / 0.89 |

**Wrong guess: one thread per Gbit/s.** A write to the TUN interface runs the receiver's whole TCP path and wakes its thread, which took
half of the emulator's time. With TCP, two threads carried 0.46 Gbit/s; six filled a 1 Gbit/s link for 4,000 sites, and reached 1.5 Gbit/s
for 200; eight were slower than six. Four carried 1.7 Gbit/s of Gannet's UDP. So several Gbit/s were not reached on the shared machine.
`Emulator::get_health` counts late and dropped packets, so that such a run is not mistaken for a valid one. Segmentation offload
would be the next step, at the price of the packet spacing that the UDP transport measures.

## Link profiles

**Problem.** Every large gap between the transport and the kernel's TCP appeared on links that the emulator could not produce: changing rates,
jitter, bursty loss, stalls, policers, deep buffers, a competing flow and a small MTU. A separate trace-driven emulator had found them, one link per process.

`LinkProfile` now has those links (`testing/gannet-link/src/profile/catalogue.rs`). Rates and delays scale with the link's own; times such as slots and stalls do not.

| Choice | Reason | Rejected |
|---|---|---|
| A trace is a hash of the seed and the step's index | It has no end and needs no memory, traffic cannot change it, and a floor can be computed for any past instant | Tables of 400 s for each link |
| The competing flow is a model of cubic inside the queue's arithmetic | No socket, thread or real packet. It is frozen four round trips after the last real packet, so an idle link costs nothing | A kernel flow for each link: 60 links of 8 Mbit/s would need a core for the emulator alone |
| A packet's departure is computed when it is queued | The transport's simulation and the forwarder keep one event per packet | A serializer that advances with the clock. Bandwidth on demand therefore assumes that the latest request persists |

The floor of a profile (`compute_transfer_time`) counts its rates, stalls, loss and policer burst, and half of the rate beside the competitor. It counts no headers, and no wait in the competitor's queue.
A test saturates each profile without a competitor, and finds the delivery within 3% of that floor (25% with windows, where one packet can move it past an outage).

**Differences from the first emulator.** The competitor has a fixed direction (`cubic_upload` and `cubic_vsat_upload` are new), and its acknowledgements use no capacity. A NAT rebinds periodically.
`address_change` changes only the public port, because devices share a network namespace.

**Sources.** Starlink's reconfiguration every 15 s (arXiv 2310.09242) and loss at handovers (IMC 2022), Certus's rates and stalls (FFI report 20/01338), and the delay of a bandwidth request over a
geostationary satellite follow search excerpts of published measurements. The other parameters are estimates. Proxies that split TCP and fair queueing are not modelled.
