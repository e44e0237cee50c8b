# Media in the load generator

**The problem.** On many hosts, work time ended with the daemon's `complete` event. With media that event comes minutes later, or never, if another device's photographs are not on the relay yet.

| Option | Result |
|---|---|
| A new event of the product for finished work | Release 0.4.0 has none, so there would be no baseline, and the generator would trust what it measures |
| Wait for every version whose operation arrived | It charges a device for the time that the version's author takes to upload it |
| **Timelines** | Each host records when its devices' saves were held, and when others' appeared. `merge` derives the sets and times. One host uses the same code. |

The price is that a host's own report lacks other hosts' downloads, and that `merge` needs the patch sizes. Hosts measure those of their own saves; without that, merging the full size took 215 CPU s.
Only the last version of each round of saves is followed.

- **Polling.** Every 2 ms for whole windows would have loaded the hosts, so the interval grows to 1% of the online time. A file's change time dates it between two polls,
  since the check of a sync's operations runs on the same thread.
- **Photographs.** With Huffman codes of `8 - n` bits for values of `n` bits, every byte below 0xFE is one coefficient, so noise is a valid scan and needs no encoder.
  Pillow decoded the images and their thumbnails from 2 kB to 90 MB. The images are grey noise, which is a bad input for a generated preview's size.
- **Datasets.** Each editor's rows count as one document, so versions, patches and checks needed no second mechanism. Editors only append.
- **Slow disks.** A library beside the program would be absent after `cargo build -p`, and on hosts that get one file. So the build script compiles it, and it is loaded from memory.
- **Working directories.** Each generated operation adds a file, so the average device would have 310,000. `max_checkout_file_count` bounds that. A history that edits existing paths would be more real, and was not built.
- **Hosts.** Sites were dealt in turn, and the fullest of 230 hosts held 32 million operations against a mean of 19. Balanced by disk space, it holds 24.

Two false violations were the generator's. It appended offline operations without notifying the daemon, which then reported `synced` without them if the next window opened within 2 s.
And it counted history twice when a sender joined it with new operations.

## The full thread at 100 arrivals a second

An earlier run of 100 simulated devices a second was said to fill one thread of the generator. **That was not reproduced, and nothing was changed for it.**

`top -H -p PID` did show the first thread at 99.9%, but asleep, and with 116 s of CPU time. In a second such run, `/proc/PID/task/*/schedstat` had it at 1% at most, so that row seems to be the whole process.
The earlier reading may have been the same.

| Threads, with 6,000 simulated devices in 60 s and 3 million operations | Cores in all | Busiest |
|---|---|---|
| Link emulator, 8 | 1.2 | 17% |
| Sessions, 73 | 1.9 | 10% |
| Sites, 3,900 | 0.4 | Under 1% |

The machine was shared and overloaded (load above 100), only about half of the syncs finished, and windows opened up to 5.8 s late. So this does not show that the generator can drive that rate.
The one serial part is the sites' reading of the relay's store, under the lock of `Follower`, which is at most their 0.4 cores. `RepositoryLedger::observe_state` is about half of that.
Repeat it on a quiet machine with all 60 million operations. The report now names the busiest thread, and is invalid above 90%.
