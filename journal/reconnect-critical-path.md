# The critical path of a reconnect

**Problem.** The first changes cut the worst syncs of `workloads/field-season.toml`, and [moved no median](field-season-after-first-changes.md).
This entry follows devices that are alone. Each finding came from one sync's stages, printed beside every flush of its daemon.

## Method

54 daemons for 125 s on 4 cores, with their data on tmpfs, so that each has a disk of its own. The gaps are long enough to end every connection.

```sh
gannet-bench run workloads/field-season.toml --directory /dev/shm/run --skip-baseline --set seed=5 --set relay_core_count=1 \
    --set repository_count=40 --set history_operation_count=200_000 --set recording_fraction=0 --set run_duration_s=125 \
    --set 'arrival_s=[0,45]' --set 'online_s=[15,20]' --set 'offline_s=[28,34]' --set={,full_}device_count=0 \
    --set=group.office.{,full_}device_count=16 --set=group.office_archive.{,full_}device_count=4 \
    --set=group.airport_wifi.{,full_}device_count=20 --set=group.cellular.{,full_}device_count=8 --set=group.iridium_hut.{,full_}device_count=6
```

The machine had a load above 100 on its other cores. An office waited 22 to 44 ms per sync for a core, and one run lost 35% of its time to the hypervisor.
So the table below counts flushes and round trips, and **the changes were not timed apart**.

## Changes

| Found | Change | Gain |
|---|---|---|
| A relay took concurrent edits of a dataset for superseded, since their delta chains meet. Each merge then requested them, behind media | Only a newer version of the same log supersedes one | One round trip or more per merge; 100 ms in an office's trace |
| A merge that lacked content wrote a durable request file, and rewrote it at each pass | The wants follow from the merge's cached outcome | 4 to 9 flushes |
| View descriptions, staged files and the journal had a flush each | One flush, and a recovery that distrusts its slots | 1 flush, and 2 for a merge |
| Settings, a database's cookie and batches of over 32 files bypassed the shared flush. Each doubled the wait of all other threads | They join it | 1 flush each |
| Nothing was shared above 16 MiB of unwritten data | 8 MiB are allowed [per waiting file](shared-flushes.md#the-allowance) | Not measured |
| A checkpoint whose tips a later cursor covered counted as a withdrawn acknowledgement | It does not | A run of 53 syncs had 38 such flushes |
| The first commit to a new write-ahead log flushes twice | The daemon starts that log while it awaits the first answer | That run started 39 logs, with 2 flushes each |
| A checkout of a pull's first operations made the rest wait | Once the push has ended, it waits for the pull | Repeated checkouts fell from 59 to 49, in 440 repositories' syncs |
| A preview put one more block above a photograph's manifest | The manifest is streamed with the preview | One round trip per window: 5% of an office's median media floor, which is the size of the regression from 1.20 to 1.25 |

The command above, at `31c00c92`, before the last two rows. One run, with valid timings.

| Link class | Syncs | Within the goal | Floors: p50 / p90 / worst | Media floors p50 |
|---|---|---|---|---|
| `office` | 38 | 71% | 2.4 / 3.9 / 6.7 | 1.24 |
| `office_archive` | 8 | 50% | 3.0 / 4.3 / 4.3 | 1.36 |
| `airport_wifi` | 49 | 90% | 1.3 / 1.8 / 2.8 | 1.21 |
| `cellular` | 21 | 86% | 1.2 / 1.7 / 2.4 | 1.21 |
| `iridium_hut` | 15 | 100% | 1.2 / 1.2 / 1.3 | None finished |

## The early `synced`

A daemon had once "reported a complete sync" while it lacked 8 operations. Four runs with 16 to 24 huts and gaps of 1 to 8 s **did not reproduce it**. Reading found two causes, and both need a connection that outlasts the gap.

- **The daemon.** One complete exchange since the last report sufficed for a repository, also if a commit followed it. So `synced` could follow that commit's acknowledgement and precede its pull. It now needs an exchange after the commit.
- **The generator.** `synced` describes some moment since the previous one, which can precede the gap, and it is printed only once the trees have caught up. The generator took it for a statement about the new window.
  Without a new connection it now checks `complete` instead.

Two of those runs had 76 and 35 other violations: datasets that were "no version that was saved". In the four files that were examined no row was lost or doubled.
Merges of versions with several common ancestors had put one editor's rows 71 to 76 before its rows 47 to 70. The manual promises no order, and a merge must equal that of 0.4.0, so the generator now sorts an editor's rows.

## What stands in the way

| Miss | Measurement |
|---|---|
| An office with a slow disk has about 198 ms | The probe and the answer take 70 ms. The history takes 2 or 3 flushes, since the first write has only the first packets. The blocks and the checkout take 1 each, and a flush that has to wait takes 25 ms. With 30 ms of computing that is 200 to 225 ms |
| A database on a slow disk | SQLite's own 5 flushes, and 3 around them, are serial, and it shares none with other threads: 250 ms in one trace |
| Gaps that a connection outlasts | With gaps of 10 to 12 s, one Wi-Fi sync took 4.3 s for a floor of 0.38 s, and huts up to 3.4 floors. The time passes before the stream resumes |
| The daemons' CPU | 2 s each in 110 s, and flat: 38% of the network threads' time is in the kernel, mostly for wake-ups. No function has over 2%, but for context switches. Not changed |
| 0.6 s before the first packet | It is half the probe interval, which the idle budget of 3 MB a day sets. Not changed |

Leads: store a database's cookie in the journal's flush. Write blocks of media less often while work waits. Stream a superseded version that another log's operation depends on, since it may be a merge's base.

## Not built

The first and the last were built later: [flushes](flush-intents.md), [media](media-stored-once.md).

| Option | Reason |
|---|---|
| Concurrent fsyncs in place of `syncfs` | The emulated disk does one flush at a time, so only a change of the emulator would show a gain, and no real slow disk was at hand |
| Writing each file out, and one fsync for all | It relies on one journal. The ext4 of this machine has none |
| Received media stored once | It changes what custody counts as held, and was not begun |
