# Write-ahead logs took the room of fetched files on a small disk

- **Found by** a run of the process tests under load.
- **How it showed.** One sync wrote 29 photos to a disk of 24 MiB, where it usually writes 34. The next sync writes the rest. 0.3.0 does the same with a paused relay.
- **Cause.** A transfer leaves a twentieth of the disk, here 1.2 MiB, for the stores' logs, but a log was checkpointed only at 8 MB. A slow transfer has more transactions, so the block index's log took the room of the working files.
- **Fix.** A log is checkpointed at an eightieth of a disk below 655 MB. With a relay that is paused repeatedly, the logs' peak fell from 1.4-2.0 MiB to under 0.8 MiB. Cost: more checkpoints on such disks.
- **Test.** `gannet-cli process files::space::small_disk_gets_whole_files_lists_the_others_and_can_be_freed_when_full`, which failed only under load.
