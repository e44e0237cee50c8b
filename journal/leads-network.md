# Leads in the network, the daemon and the relay

What became of the unscripted leads that could lose data or answer wrongly. "Read" means that only the code was checked.

| Lead | Result |
|---|---|
| An `Invalidate` arrives as a sync ends | Fixed: [network-1](bugs/network-1.md). |
| `Invalidate` misses a link between `Check` and its grant | Fixed: [network-4](bugs/network-4.md). |
| A mirror's stream overtakes `Subscribe` | Fixed: [network-5](bugs/network-5.md). |
| `courier remove` cannot be pushed at a quota | Fixed: [network-6](bugs/network-6.md). |
| A relay's `block_bytes` stays 0 after a passing EIO | Tried with EIO in reads of the packs, of the marker, and in opening the packs. Nothing is lost. After failed reads of a pack it is 0 until the next compaction indexes the blocks again, within about a minute. |
| A daemon prints `synced` before its operations are held | Not reproduced: in three reconnects at 22 kbit/s and 1.5 s, with the link cut at the event, every operation was held. |
| A purged version is reported as lost to disk damage | Not tried again. |
| A follower prints `complete` while a later change is on its way | Read: that change was announced after its `synced`, gets its own events, and the manual says so. |
| Others' changes keep delaying `complete` | Not reproduced: with 3.7 pushes a second by others and a round trip of 300 ms, a sync took 2 s, and a new daemon printed `complete` after 3 s. |
| `relay drop` on a full disk, and commands after a start on one | Fixed: [operator2-10](bugs/operator2-10.md). |
| A move removes the remote that `remote set --url` changed | The manual now says to skip that step. |
| On a full disk an invalidation is not stored, so `evict --trust-relay` uses expired acknowledgements | Open, read. The device then knows as little as one that has not synced since the loss. |
| A relay that was once synced by URL counts as a holder for good | Open, read. No later sync checks it. |
| A damaged `ID.announced` fails every sync | Open, read. Treating it as empty would add every retired relay again. |
| A read error stops the scrub; two volumes with one marker; one unreadable repository ends the planning; `complete` for a paused repository; `pushed` with no relay | Read: already fixed. |
| A hung mount | Fixed for a running daemon: [network-8](bugs/network-8.md). |
| `complete` after `clone --no-content` | Reproduced: the daemon prints it while the status is `waiting_for_content`. It fetches nothing until a `pin` or a `sync`, as the manual says. |
| The sync that readmits orphans does not push them; a truncated bundle part; the quota's charge for a refill; the leads about 0.2.0 devices and the package | Not tried. |
