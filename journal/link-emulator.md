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
