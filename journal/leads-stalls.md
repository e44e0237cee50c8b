# Stalls that the journal left open

Each was tried once with the real program, on a loaded machine, to see whether it never ends or aborts. None did.

| Stall | Trial | Result |
|---|---|---|
| Listing network interfaces blocks | Two listening daemons, with every `getifaddrs` delayed by 20 s | The first file arrived through the relay after 20 s, and the next after 0.5 s. The site formed after 200 s. |
| A device dies during an upload on a thin link | It is killed after 15 s at 8 kB/s, and a device that has the file from a bundle syncs | Safe after 0.3 s. The wait of 51 to 76 s did not show. |
| A push waits for a mirror's refill | A relay with 4,000 files is wiped, and a device syncs a new file at once | Safe after 0.9 s. The refill of 3 minutes needs a far larger store. |
| A relay dies during an upload | A daemon uploads 6 MB at 500 kB/s with two relays, and the receiving one is killed | The other had it 13 s later. |
| Memory of a mass deletion | Commit the deletion of a flat directory of 100,000 files | 5 s and 150 MiB. A million files were not tried, and nothing bounds the memory. |
| A checkout after `rm -r` | Restore those 100,000 files | 45 s on the disk, and 10 s on tmpfs. |
| A complete earlier version is not shown | The upload of the next version is killed, and another device syncs | It exits with status 3 and `waiting_for_content`, without the earlier version, and has the file once the author has synced again. |
| An admin's sync after 1,000 joins | 1,000 invitations to one repository, each used by a bare device | 0.3 s and 46 MiB. An organization with many repositories was not tried. |
| A relay's writes during a compaction | Purge 100 of 200 interleaved files of 1 MB | The space was free within 20 s. The 4 GB of the first report were not tried. |

The sweep of narrow shared links (`GANNET_SWEEP_SEEDS=4000`) still has one connection timeout in each of seeds 2036, 2824 and 3685: 32 devices on an
uplink of 2 kbit/s. Every sync of the simulation finishes. A real `sync` without `--wait` would exit with status 3 there; that was neither tried nor fixed.

Not tried: the late formation in `field-day.toml` and `fleet-storm.toml`, and a saturated relay's memory, which need a machine of their own.
The delays of 1 s and 2.6 s ended by themselves when they were seen, and have no known trigger.
