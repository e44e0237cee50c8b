# Checks of 0.5.0

Testers who wrote none of the product's code made these checks, on real processes, on a machine with 1 to 10 runnable threads per core. The newest part comes first, and each result names its build.

## Fourth part: the last fixes, and the final code

### The final code

A release build of **a9bc2f69** ran these, with `gannet-check` of 0bf5d0da. Each set of options is one run, whose fleets have consecutive seeds. The runs of a row start at its seed, ten apart.

```sh
gannet-check run --scenario SCENARIO OPTIONS --seed SEED --kills 300 --jobs 1 --steps 12 --directory DIR
```

`old` stands for `--old-gannet` with release 0.4.0 and those `--old-nodes`, and a file system's name for `DIR` on it. Other runs were on tmpfs.

| Scenario, first seed | Options of its runs |
|---|---|
| `gateway`, 17000 | `--power-loss`; old `relay,device2`; `--bucket`; `--power-loss --bucket`, old `device2`; `--lying-relay`, Btrfs; `--upgrade`, old `mirror,device0`; `--power-loss --lying-relay` |
| `transfers`, 17200 | `--bucket --power-loss`; `--upgrade`, old `mirror,device0`, Btrfs; `--power-loss`, old `relay,device2`; `--lying-relay`, XFS; `--bucket`, old `device1,device2,observer`; `--power-loss` |
| `disks`, 17400 | None; `--power-loss`; the same with old `relay,device2`, with `--lying-relay`, and with `--bucket`; old `device1,device2,observer` |
| `field`, 17460 | `--bucket`, old `device2`; old `relay,device2`; `--power-loss --lying-relay`; `--upgrade --power-loss`, old `mirror,device0`; Btrfs |

| Fleets, of which mixed | Commands | Kills | Power losses | Lost machines | Faulty requests to the bucket | Purges | Acknowledged uploads | Violations |
|---|---|---|---|---|---|---|---|---|
| 75, 39 | 54,898 | 9,604 | 2,858 | 37 | 520 | 113 | 1,922 | 0 |

| Other checks of a9bc2f69 | Seeds from | Result |
|---|---|---|
| `site/run.py` with purges, compaction and a mirror: alone, with two daemons of 0.4.0, with its relay | 171 | Passed: 2,146 writes, 114 kills |
| `safe_verdict_load.py` (4 runs), `purge_load.py`, `rename_load.py`, `daemon_fault_load.py` (2 each), `synced_event_load.py` | 1711 | Passed |
| `media_load.py` on Btrfs and `mirrored_upload_load.py` (8 each), `bucket_repositories_load.py` | 171 | Passed |
| `removal_load.py`, 216 histories | 1711, 2000 | **Two gave access**: access15-1 (1714, 2015) |
| The simulations of sessions (3,000), custody (2,000), theft (1,000) and late content (200) | 919000000 | Passed |
| The directory simulation (1,000) | 919000000 | **One lost record** (919000787), with the steps of sim15-15 |
| The same with `--file-sets` (300) | 919000000 | **One mixed set** (919000066), which led to sim15-19 |

### The fixes after it

A development build with the fixes of access15-1, review15-1 and purge15-3 had only a few minutes of checks.

| Check | Seeds from | Result |
|---|---|---|
| 120 histories that change the roles of added devices | 3000 | 16 gave access on a9bc2f69, and **2** with the fix. In both, an admin's device had added the other, which stays open as access15-2. No earlier member lost access. |
| `gannet-check`: 7 fleets, 4 of them mixed, with 1,213 kills and 512 power losses | 18000, 18100, 18200 | **Two failed**, below |
| The theft simulation (500); `--file-sets` (300) | 920000000 | **Two mixed sets**, also on a9bc2f69: 920000002 on Windows, and 920000133 on FAT. Neither was traced to a listed bug. |

A development build of `cdde306a`, which has all five later fixes, then passed `gannet-check --power-loss`: 11 fleets, 4,301 kills and 2,476 power losses, with no violation.
The runs were `gateway --bucket`, `field`, `transfers --bucket`, and `disks` with a relay and a device on 0.4.0, from seeds 19100, 19200, 19300 and 19400.

#### Seed 18100: power15-1

With `gateway --power-loss --bucket`, a device published an empty `NAME.conflict-ID.jpg` that nobody had written, after two disk errors and several power losses.
Three repetitions of that seed on a9bc2f69 passed, as did scenarios with one fault in a checkout and then power loss. `torn_slot_is_published_as_conflict_copy.py` gives the same symptom with no disk error:

1. A checkout's journal shares one flush with its staged files, so power loss can keep the journal and tear a staged file.
2. The user saves or deletes the destination before the next command.
3. `has_torn_slot` recognizes a torn file by the destination's old content, or else by the staged file's inode number. If that number has changed too, recovery takes the file for a displaced edit.
4. After a save, `save_under_new_name` gives it a conflict name, and the step counts as done. The save then **supersedes the update with no conflict or notice**; `cat --at` still returns it.

| Inode numbers after the staged file is truncated | The colleague's files after a save |
|---|---|
| Unchanged: tmpfs, or exfat-fuse that stays mounted | The save and the update |
| Changed by a copy of the directory, as in the script | The save and an empty copy |
| Changed by a remount of exfat-fuse (one run) | The save and an empty copy |

0.4.0 passes the script, so this is a regression. The script kills the checkout and truncates the staged file; it cuts no power. FAT in the kernel was not available.
`gannet-disk` creates every file again at a power loss, so its inode numbers change too. That seed's record was not kept, so only the symptom and this property tie it to the script.

#### Seed 18001: verify13-1, in 0.4.0's program

With `field`, `verify` on a compacted device of 0.4.0 reported a version as lost whose working file its user had just overwritten. That is [verify13-1](bugs/verify13-1.md), which 4c50a534 fixed, so it is no open bug of this release.
It needs no restored home, unlike record9-6, storage10-3 and leave10-2. Its script passes on this release and fails on 0.4.0.

| Check | The device runs 0.4.0 | It runs this release |
|---|---|---|
| `field`, seed 18001, `--steps 12` | `verify` on `device2` fails in 2 of 2 fleets | No violation in 3 fleets, one with a relay of 0.4.0 |
| Sync a file, `compact`, overwrite it, `verify`; also with `cat` or `compact` before `verify` | "lost the content of file versions" | No error |
| The same with the edit committed, by `commit`, `bundle create` or a sync with the relay, a wiped relay, a second relay or a peer | No error | No error |

### Finds

| Bug | Found by | State |
|---|---|---|
| [gateway15-1](bugs/gateway15-1.md): a cut download counted as read, so an unrelated upload superseded a colleague's file | `gateway`, seed 15001 | Fixed for large files. **Open** for a cut within the last few MiB |
| [stall14-1](bugs/stall14-1.md): a purged delta counted as unsent | `gateway --power-loss`, seeds 15010 and 15051; then 15 random histories with no fault | Fixed |
| [purge15-1](bugs/purge15-1.md): a purge left the blocks of an eviction that a fault had hit | `--power-loss`, seeds 15840 and 16001 | Fixed. **Open** after an eviction by 0.4.0 |
| access15-1: a concurrent role change kept a device that a removed one had added | `removal_load.py` | Fixed after a9bc2f69 |
| access15-2: the same if the removed device is an admin | Its fix's check | **Open** |
| sim15-19: on exFAT, a save during an update can leave a mixed shapefile | The directory simulation | **Open** |
| power15-1: after power loss, an empty conflict copy and a dropped update | Above | [Fixed](bugs/power15-1.md) |
| rebuild15-1: after another encoder, a bundle lacks compacted files, and `status` reports false losses | Below | **Open** |
| The manual promised that `synced` covers a change whose notice is still on its way | `synced_event_load.py` | The manual is corrected |

### Runs of `gannet-check` before the final code

Fleets had `--steps 12`, or 8 on 1ae8ff7e. The later builds were development builds, with assertions.

Each build ran some of the scenarios with `--power-loss`, `--bucket`, `--lying-relay`, `--upgrade` or nodes of 0.4.0, and from e644aacf also on Btrfs and XFS.

| Build | Seeds from | Fleets, of which mixed | Commands | Kills | Power losses | Lost machines | Purges | Acknowledged uploads | Failed fleets |
|---|---|---|---|---|---|---|---|---|---|
| 6283c9bc | 15000 | 43, 20 | 30,605 | 3,614 | 733 | 23 | 76 | 1,528 | **3**: gateway15-1, and stall14-1 twice |
| e644aacf | 15300 | 19, 8 | 12,296 | 2,351 | 757 | 2 | 44 | 1,178 | **1**, below |
| 862cbc7f | 15500 | 10, 0 | 5,431 | 1,293 | 548 | 0 | 18 | 759 | 0 |
| b3fbdbb4 | 15600 | 6, 3 | 4,996 | 829 | 191 | 7 | 15 | 0 | 0 |
| ce261b98 | 15700 | 26, 16 | 19,995 | 3,416 | 1,198 | 17 | 39 | 741 | **2**: purge15-1, and `Held`, below |
| 1ae8ff7e | 15900 | 8, 8 | 6,866 | 1,282 | 577 | 0 | 23 | 0 | **2**: purge15-1, and stall14-1 on a device of 0.4.0 |
| 6fd64b58 | 16100 | 9, 9 | 5,779 | 707 | 0 | 0 | 23 | 191 | 0 |

The fleet of e644aacf had a `commit` that exited with 3, "being written", as once in the third part. It came right after an edit, beside a daemon, on a simulated disk.
That disk links each new file at the first flush of its directory, which changes the file's `ctime`. The check now creates that link before the edit, and still rejects status 3. That cause is from reading the code.

The failure of `Held`, with seed 15800, was the check's own. A simulated disk loses a file's time, a daemon commits the new time, and on a compacted device a photograph of 0.4.0 then gets a new root.
`status` rightly reported that root as unsent, but the check took it for the held one. It recurred in 14 of 164 repetitions, and in none of 81 once the check kept those times (0bf5d0da).
The first guess, a race between a clone and the relay's erasure, did not show in over 3,000 directed clones.

### rebuild-1 with another encoder

A build whose zstd level was 3 wrote and compacted text, CSV, a shapefile, an equal copy and partly compressible audio. This build (6283c9bc) then took over, and the relay was wiped.

| Input | Result |
|---|---|
| No edit; deltas; a merged file; a rename before or after; a tag; a removed author's file; a colleague's offline edit; an own edit; an incoming update; a daemon; `compact --off` | A new member got every file, and the custodian was `safe` |
| A conflict between two compacted devices | Both versions arrived. Each device reports a lost version, and keeps an outdated copy beside the new one |
| A compacted reader | Every file arrived. It reports six earlier versions as lost |
| `verify` while the relay is down | It reports up to three versions as lost, although their files are intact |
| `bundle create` | The bundle lacks seven of eight files, with a warning |

No content was lost. The last four are rebuild15-1, and pass with one encoder.

### Other checks

| Subject | Build | Inputs | Result |
|---|---|---|---|
| Media as hard links, after 59227f06 | 6283c9bc | 10 seeds of `media_load.py` | No loss. Three had a needless conflict. In the two that were traced, a file that got the content of a related one counted as a stale save, which 0.4.0 does not do. The load now avoids that. |
| Media as clones | e644aacf | 24 seeds on Btrfs and XFS, 12 of them with tags, retention and restored homes | Passed. 42 of 82 exports succeeded, each with the tagged files; the others followed a purge or a wipe |
| The same, directed | e644aacf | `chattr +C`, a subvolume, XFS without clones, a home with a backup of hard links, full disks; 75 power losses on XFS in or after a download | Correct. 1.04 to 1.06 bytes stored per byte, and 2.05 at worst. After the hard links of an earlier build, an edit needs a second sync |
| Compaction beside a gateway (cb7240a1, e85bc0bd) | 6283c9bc; 3ed4151b | 10 and 24 random histories of two tablets, a laptop and an office, a third on 0.4.0, with the relay stopped after most compactions | Every row once, and no conflict |
| Parallel uploads of shards | b3fbdbb4 | 2 seeds of `bucket_repositories_load.py`: 18 kills of the relay after a flush had begun, and 203 faulty requests | Every history and file from the bucket alone |
| The faster deflate tokens | 3ed4151b | 144 archives of random levels, windows and strategies, edited up to 8 times in turn with 0.4.0 | Equal bytes. Three needless conflicts, which 0.4.0 alone has too |
| Intermediate versions | ef6fab28 | `gannet-sim --directories --late-content`, 500 seeds from 1000 | Passed |
| `synced` | 6283c9bc | 6 seeds, 247 events, with a repository that is only pulled | None lacked a change from one round trip before the previous event. With the daemon stopped by SIGSTOP, `ls` can fail after 10 s with "locking protocol" |
| A site | 6283c9bc | Seed 151, with a daemon of 0.4.0: 709 writes, 41 kills | Passed |
| `safe_verdict_load.py`, `purge_load.py`, `rename_load.py`, `removal_load.py`, `daemon_fault_load.py` | 6283c9bc; ce261b98 | Seeds from 1501; from 1511. 11 runs on each | Passed |
| The directory simulation | ce261b98 | 1,000 seeds from 915000000, and 400 with `--file-sets` from 916000000 | **Three violations**: a phantom edit (915000966), and mixed file sets (916000125, 916000267). On 6fd64b58 they pass, as do 1,500 further seeds |

The last changes of links ran on five uplinks of the tester's own, each over UDP, TCP and tinyproxy, with one upload by a daemon. No file was wrong. Cells are floors of online time, on 6283c9bc and then 3ed4151b, from one run each.

| Link | UDP | TCP | Proxy |
|---|---|---|---|
| 320 kbit/s, 700 ms | 1.13, 1.13 | 1.24, 1.27 | 1.27, 1.27 |
| 24 kbit/s, 1.4 s, 1% loss | 1.86, 1.80 | 1.28, 1.32 | 1.44, 1.26 |
| 800 kbit/s, 300 ms, 8% loss | 1.26, 1.24 | 1.47, 1.36 | 1.46, 1.52 |
| The capacity falls from 8 Mbit/s to 640 kbit/s | 1.08, 1.08 | 1.08, 1.08 | 1.08, 1.09 |
| 5 to 9 s online, 3 to 7 s offline | 2.17, **2.52** | 1.86, 1.78 | 1.85, **2.14** |

These runs show no gain from noticing outages sooner. Over TCP and the proxy, the 30 s after an upload now carry up to 3.3 kB, and 1.3 kB before.
After one outage of 8 to 55 s with saves in it, the first push took 1.2 to 7.4 s over TCP and the proxy, within 1 s of the earlier build in each of 16 cases.

### Changed tests

| Change | Verdict |
|---|---|
| 8a829f5a, tablets drop no download of a photograph, and may supersede any version of one that they have had | It was looser in both. **Restored** in d439379f, with images that share no bytes. It stays looser for delta paths, whose generated versions are all edits of each other: a tablet may supersede any that it has had. |
| d439379f, a tablet drops no download of a path at which the gateway has not acknowledged its file yet | **Looser**, by the tester, and nobody else has reviewed it. That is the open gateway15-1, which has a script. |
| 1c148353, power loss at every 17th call | It was looser. **Restored** to every 5th in f844d582. |
| f0ab1e7f, a planted fault accepts any violation | It was looser: in 400 seeds that fault loses a record 5 times, and never exceeds the bound on live versions. **Restored** in 8b115f44: it must lose a record, and a new fault exceeds the bound in 13 of 100 seeds. |
| 389d6096, `complete` in place of `synced` | **Looser** in the generator, and it stays so: the first `synced` after a short outage promises nothing about that outage. `synced_event_load.py` now checks every later one, also of a repository that is only pulled, but not at a site. |
| The directory simulation lost "an update is linear" | As strict: `KeyReusedInOpenDatabase` checks the effect, CI requires that check to run, and two planted faults need it |
| It lost "plain file written again" | The case still occurs, 125 times in CI's 100 seeds, and a planted fault needs it. No counter requires it. |
| It lost "intermediate version" | It was looser: none of those seeds checked one out. **Restored** in ef6fab28, 85 times in 20 seeds. |
| It runs 100 seeds in CI and not 500, and none of the eight that once failed | Fewer, but of the real code under faults. The old seeds mean nothing in the new model. |
| 547746b8, the custody simulation | Stricter: every earlier check and counter stays, and `work_complete` and the theft simulation's claims are new. A sync that ends with a hold does not renew the check of claims. |
| f844d582, `stored_once.rs` with clones | Three tests are stricter. One damages the plain file and runs `verify`, since no edit reaches that file now. One allows plain files without purged content. Each is as strict for the new mechanism. Without Btrfs they are skipped. |
| 65495e46, 56cd9396 | They only add cases |
| 36785ed3, one planted fault is replaced | Its code is gone, and the new one is in the code that replaced it |
| 453a3573, a script of stall14-1 ignores a conflict | Looser only in that. It still rejects `not_held`, and so does the tester's script. |
| 46eee30e, 51ac47f7 | Only the set-up changed |
| The fix of access15-1, the enumeration's check | Stricter: a role change of the added device no longer disables it |
| ae7102b6, 0bf5d0da, the simulated disk keeps a file's `ctime` and a photograph's time | By the tester. No check changed. Only the second had another reader. |

### Not tried

- A lying neighbour, a second S3 implementation, a relay under real overload or at its quota, Windows and macOS.
- `gannet-check` has no tags or retention: only `media_load.py`, `purge_load.py` and `safe_verdict_load.py` combine those with faults.
- The planted faults were not run again as a whole.

## Third part: the gateway, states, media stored once and a lying relay

### The last runs of `gannet-check`

Each build ran one or two fleets of each of these, and a site with one daemon of 0.4.0, purges, compaction and a mirror:

| Scenario | Options of its runs |
|---|---|
| `disks` | None; `--power-loss` |
| `field` | A relay and a device of 0.4.0; `--bucket` |
| `transfers` | A mirror and an admin of 0.4.0, with `--upgrade`; `--bucket --power-loss`; `--lying-relay` |
| `gateway` | A relay and a device of 0.4.0; `--power-loss`; `--bucket` |

| Build | Seeds from | Fleets | Commands | Kills | Power losses | Lost machines | Purges | Acknowledged uploads | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 4c2e4a63 | 14600 | 12 | 8,442 | 1,473 | 384 | 11 | 22 | 375 | 0 |
| 73a78817 | 14800 | 11 | 9,221 | 1,407 | 405 | 6 | 20 | 383 | **1** |

No run has a change of the product after 73a78817, such as the later fixes of media stored once.

**stall14-1 was [fixed later](bugs/stall14-1.md).** With `transfers --bucket --power-loss` and seed 14850, a daemon reported 6 blocks as not held for 90 s. They are the first version of a file whose purge it had not approved yet.
The relay had declined that root, and the other devices had withdrawn both roots of the file, but this device had withdrawn only the second. `release approve` ended the report. No work was unsent, and no device was called safe.
Before that, the device had lost power after a killed `release approve`, and the daemons had committed the file's time again concurrently with the purge. Which of those it takes is unknown.
stall13-1 also had a declined root, a pending purge and power losses, so its fix may have missed the cause.

### Finds

| Bug | Found by | State |
|---|---|---|
| [order14-1](bugs/order14-1.md): beside previews, a file that is marked `first` waited for up to three media files | The page's "Send first" | Fixed |
| gateway14-1: an uploaded invitation link was synced | Directed cases | Fixed |
| gateway14-2: a `.shp` that was uploaded first was committed with the old `.shx` and `.dbf` | GDAL | Fixed |
| gateway14-3: with the manual's options, `rclone` never uploaded an edit | `rclone` | The manual is corrected |
| gateway14-4, gateway14-6: a bare repository refused databases with 507, and an `If` header caused a panic | Directed cases, litmus | Fixed |
| gateway14-5: a `DELETE` removed unlisted files, and had no bound for mass deletions | Directed cases | Fixed |
| gateway14-7: QField before 2026-01-14 lists with `Depth: infinity`, which was refused | QField's history | Fixed |
| gateway14-8: a feature that a tablet uploaded and then replaced stayed on every device | A client like QField | Fixed |
| gateway14-9: QField takes a failed upload for done unless the gateway knows of the failure | The same | A limit, in the manual |
| gateway14-10: `If-Match` overrode the content, so GDAL on davfs2 deleted a colleague's feature | davfs2 | Fixed |
| media14-1: media that was copied at its checkout was indexed and never flushed, and `verify` reported damage after power loss | Power loss on ext4 | Fixed |
| media14-2: received media that is edited in place and then deleted counted as damage | Directed and random cases | Fixed |
| media14-3: a restore that overwrites the home's files in place destroys an uncommitted edit of received media | Directed cases | [Fixed](bugs/media14-3.md) |
| export14-1: an export into an empty mount point failed only at its end | Directed cases | Fixed |
| stall14-1: a purged version counts as unsent until the purge is approved | `--power-loss` | [Fixed](bugs/stall14-1.md) |
| site14-1: followers downloaded nothing for 85 s after their leader lost its route | Neighbours, below | Now 1 to 15 s |
| site14-2: a leader that ran 30 ms of every 1.1 s kept a follower's file unsent for over 70 s | The same | Now 4 to 7 s |

The checks of media stored once below missed four bugs that a later code review found, among them purged cleartext that stayed in a home.

### Earlier runs of `gannet-check`

It gained `--lying-relay` and the scenario `gateway`. The site check no longer excuses an earlier release from any check.

| Build | Scenario and options | Seeds from | Fleets | Kills | Power losses | Result |
|---|---|---|---|---|---|---|
| b7e5dc1f | `transfers`, `field` and `disks` beside 0.4.0 | 14000 | 5 | 481 | | Passed |
| b7e5dc1f | The same three with `--lying-relay` | 14100 | 5 | 484 | | Passed |
| Before d6458b94 | `gateway`, also beside 0.4.0 and with `--power-loss` | 14200 | 9 | 928 | 155 | 2 violations, below |
| d48ae5cb | `gateway`, also with `--bucket` and `--power-loss`; a site with two daemons of 0.4.0 | 14250, 141 | 7 | 631 | 70 | 1 violation, below |
| 1f906b37 | `gateway` with `--lying-relay` and with `--power-loss`; `transfers --bucket --power-loss` | 14260 | 5 | 993 | 520 | 3 violations, below |
| 3dc19153 | `gateway` with `--lying-relay` and with `--power-loss`; `transfers`, also with `--power-loss` | 14280 | 11 | 1,628 | 540 | Passed |
| 3dc19153 | `--bucket` with copies of the spool: `transfers`, also with `--power-loss` and from relays of 0.4.0; `disks`. 17 lost machines | 14400 | 8 | 1,000 | 108 | Passed |
| 683defb8; 4c2e4a63 | `disks --power-loss` | 14500; 14700 | 28 | 7,702 | 4,195 | Passed |

Five of those violations were versions that an upload superseded although it did not come from them. **The check was changed for them, and nobody else has reviewed that.** Four records were traced, and the fifth was of a delta path:

- In three, the gateway inferred the base from the bytes, and the generated files misled it. Unrelated versions of a delta path share all but 80 bytes, and those of a photograph can share the bit phase of a solid colour.
  A client now drops a download only of a table or a `.bin` file, and may supersede any version of the other two kinds that it has had. Directed cases with real edits of such files kept the colleague's version.
- In one, a client's only download was cut after the kernel had buffered the whole file, and it then uploaded another file under that name. No server can tell that from a replacement. The client now downloads again first.

The sixth was one `commit` that exited with 3, "being written", beside a daemon on a simulated disk. The simulator's hard links change a file's `ctime`, which would explain it. That is not confirmed, and the check still rejects it.

The [signal](#second-part-power-loss-transfers-and-object-storage) of the second part did not recur in 35,000 commands on simulated disks, which ran in a session of their own and so could get no SIGHUP. CI runs `--power-loss` again.

A simulated disk keeps no modification time, so after each power loss the daemons committed the files that were under 10 s old again. That loses nothing, but it ended the merging of tables, whose times the check now restores.

### Other checks

The drivers were throwaway scripts on the regression harness, written from the manual.

| Subject | Build | Inputs | Result |
|---|---|---|---|
| States | b7e5dc1f | Tags of a writer, a reader and a bare repository, with merges and conflicts, exported on four devices; offline, compacted and without content; 40 killed and 8 concurrent exports; exFAT and a full disk; retention by this build and 0.4.0, a purge, a cutoff; dates, time zones and a wrong clock | Equal bytes, or a failure that names the files. export14-1 |
| The page in Chromium | b7e5dc1f | The queue, "Send first", holds, the last window, previews, requests, the join form's sizes; tags, their restore and export, a replaced merge | order14-1 |
| The faults of the page | b7e5dc1f | Other inputs for page2-1 to page2-11, among them 14 interrupted joins | Correct |
| flush-1 | b7e5dc1f | Updates, merges, renames, a commit and an export of 120 files on bindfs, then power loss | Correct |
| Removal | b7e5dc1f; 683defb8 | 100 histories in an organization with concurrent imports, linked devices, bundles and 0.4.0; 31 of `removal_load.py` | No access |
| The gateway's programs | 3dc19153 | litmus (104 of 104), `rclone`, davfs2, GDAL, Chromium, `curl` with TLS, pairing and removal on the page | gateway14-10 |
| A client like QField | 3dc19153; 4c2e4a63 | 70 seeds of three tablets on two gateways and an office, half on 0.4.0, which add, correct and delete features with GDAL, under cuts and restarts | Every feature once in 69, and a renamed upload in 1 |
| The gateway, directed | Before d6458b94 to 683defb8 | About 45 cases: refusals, roles and removal, full disks, holds and budgets, purges, retention, a restored laptop, open databases, feature ids in names | The finds above |
| The gateway's speed | Before d6458b94 | 100,000 unfetched files, on the loaded machine | 1,000 entries in 49 to 58 ms; a local file of 630 MB at 620 to 810 MB/s, in 164 MB |
| Media stored once | fad4519a; 7080ca26 | 17 directed cases, and 54 random loads with edits in place, links, purges, wipes, peers and kills | media14-2 and media14-3, then nothing |
| Fewer flushes | fad4519a; 7080ca26 | 150 power losses on ext4 in or after a sync of media and three databases, two in WAL mode, with and without a reader | No file, row or edit lost. media14-1, then nothing |
| A bucket | 3dc19153 | 24 random histories with purges of copied spools, lost machines, restored directories and older indexes; 8 moved from 0.4.0 | Nothing uploaded was lost, and nothing purged stayed |
| Erasure in a spool | 3acc6eda | 6 relays, each killed seven times while it erased half of 800 files and sealed the rest | 7.7 MB became 4.5 MB each time, with 3.2 MB of content left |
| adopt13-1, private9-2, storage9-5, files10-3, files-25 | 3acc6eda | 12, 228, 3, 18 and 14 other inputs | Correct |
| `safe_verdict_load.py`, `rename_load.py` | 683defb8 | Seeds 1401 to 1403 | Passed |

### Links and neighbours

23 links of the tester's own, from 22 kbit/s to 12 Mbit/s and from 40 ms to 1.8 s, with one seed on each build. No file was wrong. Cells are floors.

| Link | b7e5dc1f | f0ab1e7f | Kernel BBR |
|---|---|---|---|
| UDP is policed to a third of the uplink, with a burst of 200 kB: upload; small sync | 3.0; 2.6 | **3.0; 2.6** | 1.06; 1.3 |
| A buffer of 9 kB at 6 Mbit/s and 350 ms: download | 2.05 | **2.03** | 1.20 |
| The round trip grows from 40 to 900 ms: download | 2.2 | **1.76** | 1.40 |
| UDP dies after 200 packets: the worst of three small syncs | 7.0 | **7.1** | 1.4 |
| A NAT rebinds every 3 s: download; upload | 3.4; 2.4 | 3.4; 2.4 | Reset |
| The uplink alone is out for a third of the time: download | 2.1 | 1.85 | 2.6 |
| A tenth of the previous sync's capacity, with a short or a deep buffer | | 1.06 to 1.17 | |
| Other bulk transfers, with MTUs of 576 to 1,280, 15% loss, reordering, slots, fades and outages | 1.03 to 1.51 | 1.03 to 1.38 | 1.04 and more |

Through tinyproxy and Squid at 1 Mbit/s and 400 ms, 1.8 MB each way took 1.3 to 1.9 floors, also with 7% loss, two connections, or connections that end after 6 s. On f0ab1e7f, a proxy that restarts every 4 to 8 s cost **2.0 to 4.4** floors of online time.
With 4 to 8 s online and 5 to 12 s of silence it was 2.5 to 3.1. Before that build, a daemon had not finished after 4.2.

In a camp of four daemons, each in turn was killed, paused, unplugged, muted, slowed to 40 kbit/s, left without a route, starved of CPU, or given corrupt or truncated packs. No device got a wrong file or a false verdict.
Apart from site14-1 and site14-2, that cost at most 6 s. A neighbour that lies in its messages ran only in the simulation.

### Changed tests

| Change | Verdict |
|---|---|
| 389d6096, the generator checks `complete` in place of `synced` if a connection has outlasted the gap | **Looser**: such a sample no longer checks a repository that it only pulls, or any at a site. It matches what `synced` now promises, and the final convergence still covers those. |
| 044af3fe, the sealer's test repeats a purge after a rebuild | As strict: only if the store itself lists the release as due again. Its assertions are unchanged, and the random histories above cover a real relay. |
| 5554841d, erasure in a spool | Another test bounds the space after sealing, though not after faults. The run above covers those once. |
| 49a477a9, an absent leader costs a quarter of a round trip and not 40 ms | A new rule, stated as exactly |
| 4012d2dd, a relay that skips streams | Deleted with the support of 0.2.0. A relay that never answers keeps its test. |
| caf254db, 3d068f2a, 547746b8, 3acc6eda, 548ac62b, 4a8a713c, ef7ea891, cf9e3830, 773647d1, f1090b44, 5e4d9b5a | As strict or stricter |
| f0ab1e7f, a planted fault accepts any violation | **Looser**: it no longer shows that the bound on live versions can fail |
| 1c148353, power loss at every 17th call of a download and not every 5th | **Looser**. `GANNET_EVERY_FAULT` runs them all. |
| 3dc19153, sim13-6 no longer ran on simulated Windows | **Objection.** That variant is back. |

### Not tried

- A real tablet, a second S3 implementation, a relay under real overload, and rebuild-1 with another encoder.
- Large runs: each fleet is three devices and a few minutes. The goals for times in the order of transfers were not measured again.
- Invitation links in PDF files, images and archives (limits-5), Windows and macOS.

## Second part: power loss, transfers and object storage

No run of this part has the commits after 72a462bc.

### Finds

| Bug | Found by | State |
|---|---|---|
| [flush13-1](bugs/flush13-1.md): power loss published an old version of another file. Not in 0.4.0 | `--power-loss`, then real Btrfs | Fixed |
| [saves13-1](bugs/saves13-1.md), [saves13-2](bugs/saves13-2.md): stale saves after received renames dropped rows with no notice. Not in 0.4.0 | `rename_load.py` | Fixed |
| bucket13-1: a relay that lost its indexes served none of its bucket's content, and a purge left it there | Directed cases | Fixed |
| [bucket13-4](bugs/bucket13-4.md): the same after `blocks.sqlite` is put back from an older copy | The same | Fixed |
| bucket13-2: a truncated pack stalled downloads, with 5,800 reads in 24 s | The same | Fixed |
| [adopt13-1](bugs/adopt13-1.md): an adopted conflict copy publishes a purged file | `safe_verdict_load.py` | Fixed later |
| bucket13-3: after a kill, `relay flush` took over 25 s seven times, and over 180 s once | `--bucket` | Fixed, and [timed again](object-storage.md#faults); see below |
| [hold13-1](bugs/hold13-1.md): beside a hold rule, a killed commit kept a device pending for good | `transfers` | Fixed |
| [verify13-1](bugs/verify13-1.md), [feed13-1](bugs/feed13-1.md): false reports of damage, and an incomplete list of unheld files | `safe_verdict_load.py` | Fixed |
| stall13-1: a daemon left an earlier version unsent for 90 s | `transfers --power-loss`, seed 1601 | A [possible cause](bugs/stall13-1.md) is fixed, but stall14-1 resembles it; see below |
| A policer with loss was slower than on 0.4.0 | Links | Fixed |
| One `sync` ended by a signal, with no output, just after a pause | `--power-loss`, seed 1001 | **Unexplained**; see below |

**stall13-1.** Seven blocks of a superseded version stayed not held while the daemon was connected, and `status` said so. A `sync` then sent them at once. The offer cursor was past their root and marked as declined,
so the daemon probably never offers a declined root again. The device had overridden holds, compaction, a pending purge and power losses, and which of them it takes is unknown.
`transfers` without power loss, which CI runs, has the same check, and passed in 6 of 6 fleets after the fix of hold13-1.

**bucket13-3.** By SeaweedFS's log, a start deletes hundreds of pack numbers that were reserved and never used, and each waits for a lock that the killed process's request holds. The request times out, and its retry waits for it in turn. That cause was not confirmed.
A start now [deletes fewer numbers](object-storage.md). No flush exceeded 180 s in four later fleets.

**The signal** came once in about 30,000 commands on simulated disks, and the kernel logged no segmentation fault. The record lacked the signal's number, and now has it.
It fell in the second in which the shell that had started the run exited, and a stopped process then gets SIGHUP; but the other processes of its group lived on. The simulator's `syncfs` also opens SQLite's files, which could end in SIGBUS.
The test of `--power-loss` in `short_run.rs` was ignored for that reason until the third part. CI does not run `--bucket`.

### `gannet-check`

It gained the scenario `transfers`, simulated disks, a bucket and upgrades. Fleets had `--steps 10` or 12, and consecutive seeds from the one given.
With `syncfs` replaced by a call that does nothing, `--power-loss` reported a lost version after 79 commands.

| Build | Scenario and options | Seeds from | Fleets | Kills | Power losses, disk errors | Purges | Result |
|---|---|---|---|---|---|---|---|
| 52c917c1 | `transfers`; a third with daemons only | 1, 3, 200 | 32 | 3,565 | | 94 | hold13-1 in 1, and its stall of 90 s in 2 |
| 47f1c467 | `disks --power-loss` | 300 | 2 | 472 | 228, 74 | | flush13-1 |
| 47f1c467 | `transfers --power-loss` | 400 | 6 | 1,366 | 697, 253 | 18 | Passed |
| 47f1c467 | `transfers` beside 0.4.0, and with `--upgrade` | 500, 520 | 5 | 485 | | 14 | verify13-1, on 0.4.0 |
| 2732ca39 | `transfers --power-loss` and `disks`, with sealed packs on volumes | 600, 620 | 9 | 1,673 | 454, 165 | 12 | Passed |
| d8a52efb | `transfers --upgrade`, with the change feed | 700 | 4 | 451 | | 12 | Passed |
| d8a52efb | `disks`, on a relay with 2 connections and 8 MB | 640 | 2 | 293 | | | Passed |
| e649c367 | `--bucket` with `transfers`, `disks --power-loss`, and `field` from a 0.4.0 relay. 22 lost machines, 447 faulty requests | 800, 820, 840 | 9 | 1,311 | 328, 124 | 12 | bucket13-3 |
| ab5eed60 | `disks` and `field` with `--power-loss`, after the single flush of a checkout | 900, 950 | 12 | 3,782 | 2,005, 705 | | No violation |
| ae4cdac2, a development build | `disks --power-loss`, with the new checkout | 1000 | 3 | 531 | 267, 86 | | The signal |
| ce85d9dc | `disks --power-loss` | 1100 | 8 | 2,068 | 1,003, 346 | | Passed |
| ce85d9dc | `transfers --upgrade`; `field` beside 0.4.0; `field --bucket` | 1200, 1300, 1400 | 8 | 896 | | 9 | Passed |
| 72a462bc | `transfers --bucket`; `disks` beside 0.4.0 | 1500, 1700 | 6 | 776 | | 6 | Passed |
| 72a462bc | `transfers --power-loss` | 1600 | 3 | 582 | 269, 89 | 9 | **stall13-1** |

Five kinds of failure were the check's own, and it was corrected: it took a save during a sync for flushed, reused the inode of a staged file, passed `--json` to `preview`,
gave a first start only 2 s to reach the bucket, and leaked descriptors, which ended three fleets of seeds 906 to 908 early. The load's step for adoptions did nothing before seed 200. With `--max-connections 2`, three daemons and a mirror do not converge, since none leaves.

### Other checks

| Subject | Inputs | Result |
|---|---|---|
| Power loss and failed flushes on ext4 | `differential_fault_sweep.py`: 1,296 faults in 15 commands, half of them with shared flushes; 72 more after the single flush | No loss. 50 differences, below. |
| Several repositories in one flush | 164 rounds of `sync --all` with 4 repositories and merges, 149 of them killed, then power loss; Btrfs and XFS, both flush modes | Correct |
| `safe`, the page's verdict and `complete` | `safe_verdict_load.py`: seeds 1 to 60, and 100 to 160 with the change feed. 22,100 steps, 2,384 audited verdicts; 3 seeds in 8 had a node on 0.4.0 | No stale verdict. verify13-1, feed13-1 |
| Removal | `removal_load.py`: 120 histories before the fix of access12-2, and 210 after | 7 gave access, then none |
| Stale saves | `rename_load.py`, seeds 1 to 9 | saves13-1, saves13-2 |
| Tags | 234 exports after random merges, retention, compaction and purges | Identical to the tagged directory, or refused after a purge (2) |
| Retention's clocks | 70 histories with boots and clock steps | None early with one wrong clock or none (43). See below. |
| A bucket | 29 directed cases: missing, damaged and truncated packs, lost and restored indexes, logs and volumes, rollbacks, takeovers, purges and rules across a rebuild, a killed move from 0.4.0 | bucket13-1, bucket13-2 |
| Sites | `site/run.py`, seed 51 with purges, compaction and a mirror, and 52 with two daemons on 0.4.0: 1,589 writes, 86 kills | Passed |
| Renamed directories | 131 random trees with moves and swaps beside ignored files, edits and links; 134 of 262 syncs met a kill, an error or power loss on Btrfs or ext4 | Nothing lost, leaked or duplicated |
| Again on ce85d9dc | The cases of bucket13-1 and bucket13-2; a site with one daemon on 0.4.0 (seed 54); seeds 200 to 215 of `safe_verdict_load.py`, with 346 verdicts and 39 adoptions | Passed |
| Again on 72a462bc | `rename_load.py`, 13 seeds from 3 to 16 | Passed |

The differences of the sweep that were read are needless conflicts, a rename or deletion that a failed flush undid, or a mixture of two correct runs. 0.4.0 has those kinds too, in the three commands that were compared in detail.
Two kinds occurred only on this build, and lose nothing. A sync that brings a purge is killed just before its journal's flush, runs again, and loses power: the next edit then conflicts with its own copy.
And three interrupted purges left a concurrent edit in conflict, which did not reproduce.

The directed cases for a bucket, and the drivers for clocks, tags, several repositories and renamed directories, were throwaway scripts.

### Links

27 links of the tester's own, with a small sync, an upload and a download each, on one seed. Ten follow a sync on another network. No file was wrong. Cells are floors of bulk transfers; the first two rows have 2 or 3 seeds.

| Link | 0.4.0 | 52c917c1 | ab5eed60 | Kernel BBR |
|---|---|---|---|---|
| A policer with 5% loss | 1.16 to 1.25 | **1.22 to 1.82** | 1.14 to 1.25 | 1.1 |
| The round trip grows from 40 to 700 ms | 1.6 to 2.2 | 1.8 to 2.1 | **1.2 to 2.2** | 1.4 |
| 40% loss on the uplink, upload | Over 2.8 | Over 2.8 | **Over 2.8** | Over 2.8 |
| 30% loss | Over 3 | 1.5 to 2.2 | | Over 3 |
| UDP died on the previous network, which had the same address and round trip; now 20% loss | 3.1 and more | **2.8 and more**; a small sync took 7.1 s, and 1.1 s on 0.4.0 | | Over 3.3 |
| The same; now an MTU black hole | 1.2 to 2.0 | 2.0 to 2.1 | | Over 3.9 |
| The other 21 | | 1.04 to 1.56 | | |

After the longer route, the flow stays at half of the link with no loss and no queue.

### Outcomes that are limits

| Outcome | Why it stands |
|---|---|
| If the admin's clock and that of a peer or a second relay both step forward, retention releases early (12 of 27 histories), although the first relay's clock is right. | Two wrong clocks. The slowest remote would be the safer one to believe. |
| A replaced relay acknowledges pushes for up to 30 s. | Documented. The device sent them again. |

### Changed tests

| Change | Verdict |
|---|---|
| 52c917c1, `time_shares.rs` and the page's transfers | As strict |
| b3675ae0, the generator's datasets | Looser only for the order of one editor's rows, which no page promises |
| 0f2bd21f, wants and a view of 0.3.0 | An outdated update is now refused instead of added; it still drops no want. Only the set-up of the second changed. |
| 068ded74, `fault_library.c` | As strict for errors. With shared flushes a kill lands after the `syncfs`, and a flush of over 32 files gets no fault; `gannet-disk` covers both. |
| 28bd04bd, a7087f96, 7475b822 | Stricter |
| 5554841d, erasure in a spool | It no longer bounds the freed space, which sealing frees. Erasure is checked as before. |
| ab5eed60, the directory seeds | Stricter, since the real code runs under faults. **Looser** in that nothing replaces `ResolutionInOpenDatabase`, and no stale save is required to occur. |
| The relay's egress test, `paged_bytes.rs` | Only the set-up, and the unit of a bound, changed. |

### Not tried

- A relay that lies other than by losing data, a lying neighbour, and a second S3 implementation.
- A relay under real overload: only small limits were tried.
- The page in a browser. Only its `status.json` was audited. In the load, `join --adopt` ran only as a reader.
- Other inputs for invitation links in files (limits-5), and for organizations.
- Case-folding and FAT file systems, Windows and macOS.

## First part

A tester who wrote none of the product's code made these checks, on real processes and on tmpfs. Most ran on builds from before the last fixes.
The random drivers were throwaway scripts on the regression harness. Each find became a script with a control.

### Finds

| Bug | Found by | State |
|---|---|---|
| [access12-1](bugs/access12-1.md): a concurrent lowering kept a device that a removed one added | Random histories | Fixed |
| [access12-2](bugs/access12-2.md): the same, if the remover first lowers the device and is lowered itself | Random histories, after that fix | Fixed later |
| [private12-1](bugs/private12-1.md): `evict` deleted a `.gannetignore.local` that 0.4.0 had committed | Commands on an upgraded directory | Fixed |
| [private12-2](bugs/private12-2.md): an adopted copy without `.gannetignore` sends ignored files | Adoption of imperfect copies | Fixed |
| [adopt12-1](bugs/adopt12-1.md): an incomplete copy with `.gannet/` deletes files everywhere | The same | Fixed |
| [unread12-1](bugs/unread12-1.md): a stale save after two renames dropped an unread update | Random file operations | Fixed |
| [unread12-2](bugs/unread12-2.md): a directory over an unread update deleted it | The same, under a daemon | Fixed |
| adopt12-2: `clone` into an outdated copy with `.gannet/` publishes its deleted and purged files | The same copies, after the fix of adopt12-1 | Open at e4697946, fixed in 59503703, and not in 0.4.0 |

The scripts of the six fixed bugs were run again on a build with the fix.

#### adopt12-2

1. Commit and sync ten files, and copy the directory with its `.gannet/`.
2. In the original, update one file, delete one and purge one. Add a member, and sync.
3. That member clones into the copy, and both sync.

The deleted and the purged file return on both devices, and the outdated one becomes a conflict. `join --adopt`, and a copy without `.gannet/`, are right.
A directory with the repository's marker is not "occupied", so `clone` attaches it before it has pulled any operation. Since c803b4cd that drops the copied records, while the adoption has nothing to compare with,
and `IsInitialized` stays set. The cause is from reading the code. Such a directory should be attached after the pull, as any other copy is.

### The promise check

Each run of `gannet-check` is one fleet with `--steps 10`. A mixed fleet has 0.4.0 on the relay and a device, on the mirror and the admin, or on two devices and the observer.

| Build | Fleets, of which mixed | Kills | Commands | Checked contents | Violations |
|---|---|---|---|---|---|
| With the removal function, the unread rule, classes and the relay's redesign | 6, 4 | 737 | 4,947 | 12,049 | 0 |
| ef025449 | 6, 4 | 666 | 4,832 | 10,700 | 0 |
| d50bc37f | 6, 4 | 642 | 4,814 | 11,234 | 0 |
| e4697946 | 3, 1 | 324 | 2,528 | 6,190 | 0 |

One further run failed through the check's own new option, on seed 36. A clone of a 0.4.0 device ran this build, and upgraded the original's directory, which its copied home still named.
A clone now runs the program of its original, and that seed passes.

These passed too, on a build with the faster merge:

- One site of four daemons, two of them on 0.4.0, with purges, compaction and a mirror: 696 writes and 42 kills.
- `text_lines_load.py` twice and `shared_rows_load.py` three times beside 0.4.0.
- One seed each of `rename_load.py`, `random_file_operations.py --faults` and `purge_load.py`.

### Other inputs

| Subject | Inputs | Result |
|---|---|---|
| Removal | 326 histories of a removal beside role changes, grants, invitations and links. About half drew devices and relays of 0.4.0, and 70 had a restored home or relay, or a bundle. | 2 finds. 9 others gave access, as below. |
| Removal in an organization | 60 histories with concurrent imports, groups, role changes and `reconcile`, some with 0.4.0 | No access |
| Unread updates | 840 files under renames, links, deletions, saves, compaction and kills; 600 of them also on 0.4.0 | 1 find. No loss that 0.4.0 lacks. Of the 600 updates, read ones included, 177 left the tree, and 311 with 0.4.0. |
| The same under a daemon | 3,740 files, and 150 for each run of the script | 1 find |
| Ignore rules | 504 directories under copies, moves, edits and removals on both sides, with kills and daemons; 28 combinations of a command and a kind of ignore file | 1 find, and the limit below |
| Holds and classes | 46 sequences of 12 steps, with wiped relays, peers, kills, evictions and 0.4.0; purges in 30 | In 241 clones after `safe`, exit status 0 or the last step, no file was missing. `leave` and `evict` keep a held file. |
| Purge | 12 merged CSV files and databases, with holds and daemons | No disk has the marker, and `--at OPERATION^` reads nothing |
| Previews | 4 fleets with 0.4.0 or without, through compaction, a refill and a purge; 1 hold | Correct |
| Equal content, a rotated log, a large import, `member dismiss` | 1 or 2 cases each; the equal source was edited, deleted or purged | Correct |
| Adoption | 7 kinds of stale or incomplete copy and command | 3 finds |

#### Outcomes that are limits

| Outcome | Why it stands |
|---|---|
| After a non-admin's removal, an admin's concurrent invitation or new grant gives access (5 histories). | By design. The manual claimed otherwise, and now says so. |
| An admin on 0.4.0 lowers the remover concurrently, and the removal does not count (2). | Documented |
| The remover's home is restored to before the removal, and it then removes and adds the device itself (2). | Its own later decision |
| A file that arrived renamed and edited is deleted unread, in a commit that adds no file. The update leaves the tree. | It counts as a new file |
| Two devices edit one `.gannetignore` concurrently. The rules in the conflict copy do not apply, so files that only they match are sent (45 directories). | The manual covers only an update that waits. Users may expect more. |
| The content of a `.gannetignore` above 4 KiB has not arrived, as under `--no-content`. A new file that it matches is sent, as with 0.4.0. | The device cannot know the rules, but it could defer new files of that directory |

One message is wrong: after a held file is deleted, `status` says that `gannet sync` sends its earlier versions, although the hold still keeps them.

### Changed tests

| Change | Verdict |
|---|---|
| `excluded_removal_is_repeated_or_reported.py`, `reference.rs` | The new outcome ends access and excludes no work, and the script asserts both. Stricter. |
| `repair_ignores_damaged_membership_records.py`, the relay's `is_in_memory`, the vectors of kinds 13 and 14, three unit tests of samples and row eviction | Their mechanisms are gone. |
| `cached_reads.rs` | As strict for answers. It now also counts the cached ones. |
| The seven scripts of [unread updates](unread-updates.md) | Safe: the update stays. Four only read the file first, and three also require the conflict. `deleted_update_keeps_working_disk_full.py` no longer requires exit status 0, but that the deletion reached the colleague. |
| The simulation's bound on live versions | Looser by one version for each refused deletion, which the rule requires. Its checks for lost records are unchanged. |
| The theft simulation's [three exemptions](theft-simulation.md) | **Looser.** Two cover only versions of the stolen device, and one a copy that its own user overwrote, so each is safe. No seed exercises `has_only_approved_copies`. The revived version keeps a test of its own. |
| `failed_write_of_acknowledgement_stalls_daemon.py` | Fails writes too. Stricter. |
| `replaced_invitation_admits_one_device.py` | `--reader` now keeps the file, and `--late-reader` has the former assertion. |
| `restored_relay_locks_out_member_of_0_3_0.py` | Narrower: the member must sync once after the upgrade and before the restore. That is a migration's limit, and a restore before that sync is untested. |
| `corrupt_version_of_0_3_0_is_not_stored_again.py`, four scripts that now use a relay of 0.4.0, `commit_inline_files`, the quota of store2-3, the 16 directories of network7-3, the page's search, the batches of `interruptions.rs` and operator2-14 | Only the set-up changed. |
| The fallback to TCP, and the bytes of a silent probe | They state the new thresholds as exactly as the old ones. |
| `a_lock_file_that_appears_during_a_long_batch_counts` | It passes a new filter, so it does not cover the cached listing. A unit test bounds that by one run of files. |
| Deleted: `old_release_shows_other_merged_rows.py` and two scripts of contested invitations | **Objection.** The first was the only script that required equal merged rows on two releases. All three are back, with 0.4.0, and pass. |
| Deleted: the scripts of access-3, access-15, access10-5, access2-7 and content8-3 | Each passes with 0.4.0 in place of 0.3.0, so a supported fleet cannot meet them. |
| Deleted: the script of operator2-17 | It needs a device on 0.2.0. Not run with 0.4.0. |

`docs/promises.md` lost no promise, gained six, and each test that it names exists.

### Not tried then

- Power loss, although fewer flushes make it the largest new risk. Kills on tmpfs lose no cached write.
- Retention's second clock, the join check and the page.
- Bad links and the new congestion controller, the relay in overload, and a relay that lies other than by losing data.
- Shapefiles and workbooks under the unread rule, case-folding or FAT file systems, Windows and macOS.
- Long runs: the manual's commands use 1,000 kills for one scenario.
