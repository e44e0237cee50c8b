# Bugs: the black-box promise check

`gannet-check` was written from the promises and the user documentation, without reading the product's source.
It found no bug in release 0.1.0 with its first scenario. All runs used dev builds on a heavily loaded machine.

| Run | Fleets | Kills | Violations |
|---|---|---|---|
| `run --kills 3000 --jobs 3`, before edits during a sync were added | 18 | 3,522 | 0 |
| `run --kills 4000 --jobs 4 --seed 100 --steps 30` | 12 | 2,992 | 1, the check's own (below) |
| `run --kills 10000 --jobs 4 --seed 100`, stopped after 420 s | 48, and 4 incomplete | 9,722 | 0 |
| `run --kills 5000 --jobs 4 --seed 1000 --steps 4` | 63 | 5,272 | 0 |
| `run --kills 1200 --jobs 4 --seed 2000`, at fd40701 | 10 | 1,946 | 0 |
| `load` and `finish` on a `gannet-disk` disk, with discarded and torn writes alternating | 2 | 30 power losses | 0 |

The kills include those of idle servers at the end of a period of load or of an audit. In the run at fd40701,
1,053 ended a running command, 441 a relay and 452 a `serve`.

Besides the doctored records in its tests, the check was shown to fail on real processes: with the data directory
replaced by an earlier copy between two `load` runs, `finish` reported 18 violations.

## Bugs in the check and in tests

| Bug | Found by | Fix |
|---|---|---|
| `commit` exited 3 with "still being written". The inferred cause: another thread's child had inherited the load's write descriptor between fork and exec, and deferring such a file is documented. | Seed 109 with `--steps 30` | Files are written under a lock that excludes forks. Status 3 from `commit` is still a violation, and has not recurred. |
| A backup directly after a relay wipe found no directory. | The first run | The wipe leaves an empty directory. |
| `assert_recovery` in `disk_faults.rs` accepted status 3 from the first sync for any cause, a failed push included. Status 3 itself is right: P6 delays a file whose author has not finished uploading it. | Review against P4 and P6 | Status 3 requires pending files and no other error. Each pending file must be an incomplete upload of the other device, and the first device must have nothing left that is not held. |

## Design

- **A version is a path and a size.** No size is used twice for a path, so `log` and `ls` identify each write without any
  knowledge of the formats, and content is regenerated from the pair.
- **A lost edit is defined by what each edit saw.** The load records the version that it overwrote. During a sync it uses an
  atomic exchange, since a read followed by a rename could miss an update in between.
- **The content is incompressible, with a marker every 16 KiB.** Compressed cleartext would otherwise pass the scan.

## The field scenario

The first scenario ran no daemon, mirror, removal, eviction, compaction or bundle, and its versions shared no bytes, so none was a delta.
The second adds those. It is separate so that the first keeps its load. Release 0.1.0 fails it with each of seeds 1 to 3:
`Removal` twice and `DaemonConvergence` once.

| Run | Fleets | Kills | Violations |
|---|---|---|---|
| Seeds 9001 to 9008 | 8 | | 8, the first bug below |
| Seeds 9001 to 9024 | 24 | 3,846 | 3, the next two |
| Seeds 9025 to 9064, `--steps 30` | 40 | 9,258 | 0 |
| The first scenario, seeds 9105 to 9124 | 20 | 4,686 | 0 |

| Bug | Found by | Fix |
|---|---|---|
| The sync that added a removed device again failed with "this device was removed", and shared nothing. | Every seed | That sync runs a second time. |
| `status` counted an operation that a peer pushed meanwhile as held, because it read the history twice. | Seed 9018 | Both counts come from one state. |
| `cat --at` failed for a compacted version whose working file had become a conflict copy. | Seeds 9005 and 9012 | The file is found by its root. |
| A one-cell correction superseded a conflict copy with 199 more rows. | Review of a weakened check | [Conflict rules](conflict-rules.md) |
| `--widen-cutoff`, which `status` advises for keeping files, revived the removed device's grants and open links. | Trying the threat model | It first revokes them, keeping their operations. |
| A removed admin of an organization joined again with an open invitation from the directory. | The same | The removal revokes those. Replacing their secrets in place was rejected: the directory would lose track of a device that had already used one. |
| Invitation files and succession keys that a command wrote into a working directory were synced. | The same | Such a path is refused. Output that a shell redirects there is still synced. |
| A database that was copied out, edited and copied back dropped the rows that had arrived meanwhile. | Combining features by hand | It is a conflict if nothing read the update. Comparing content was rejected: taking turns at one cell looks the same. A rename over the file is not detected. |
| `pin` and `evict` split a shapefile. A compacted device could not apply a delta from an incremental bundle. A removed author's evicted file stayed "held" after a wipe. | The same | In selection, bundles and the status |

Bounding conflict copies first weakened `NoLostEdit` to excuse any version whose author wrote the path again. That also excused a version
that was already lost. It now needs the version to be listed on its author's device at that edit, and never applies to files that change in small steps.
Generated content now starts with 4 random bytes, since a common prefix would count as a format signature and no copy would ever be replaced.

## Release 0.3.0, and a site of daemons

`testing/gannet-check/site` adds what the two scenarios lack: a leader, automatic merges, workbooks, purge and release 0.2.0.
Each of its five planted faults is reported. The machine was heavily loaded. These runs are at 1828e6e unless noted.

| Run | Size | Violations |
|---|---|---|
| `gannet-check run --kills 5000 --seed 921000` | 5,495 kills | 0 |
| The same with `--scenario field --seed 922000` | 5,506 kills | 0 |
| `load` and `finish` on a `gannet-disk` disk | 40 power losses | 0 |
| The site, seeds 9200 to 9223, `--rounds 6 --faults 8`, eight mixes of options | 21,626 writes, 1,202 kills | 2 (below) |
| `gannet-sim --seed 92000000`, also with `--directories` and `--custody` | 100,000 seeds each | 0 |
| `gannet-sim --seed 91000000`, all four modes, at 0e0a386 | 100,000 seeds each | 1, open |
| `mutations`, at 0e0a386 | 39 planted faults | All caught |

| Bug | Found by | Fix |
|---|---|---|
| An automatic merge duplicated a row. An editor first read the file while its update was staged, after the proof that nothing had read it, so its save got too old a base. | Site seed 9115 | The displaced file is checked again. It also counts as read while it is open. |
| A purged version was reported as lost to disk damage, for good. The inferred cause: it was erased during a recheck of the roots. | Site seed 1104 | The recheck skips roots that were dropped meanwhile. |
| An opaque file that was saved by rename superseded an unread update, which 0.2.0 had kept. | Review of three removed or inverted tests | The proof of an unread update survives a rename. Without access times the update is still superseded. |
| `purge --keep-current` makes a concurrent edit a conflict. | 5 of 32 site fleets | Documented. The check accepts a conflict in a purged path. |
| A follower reported its own file as not held for 120 s while its leader was paused. The relay had the file, but the follower's offers had stopped. A `sync` ended it. | Site seed 9217, `--purge --mirror --compact` | Offers restart after every expiry of acknowledgements (below). |
| Two devices of 0.2.0 showed no file with one row for 120 s, while both newer devices had it. It returned later. | Site seed 9203, `--old-devices 2` | None: 0.2.0's own rule for conflict copies gives exactly this (below). |
| A new database under the name of a deleted one reached an open connection, which then overwrote another row by its key. | `--directories --seed 91054535` | The graph does not show the replacement, so [the rows are compared](forward-only-files.md#a-replaced-database-and-an-open-connection). |

`NoLostEdit` no longer excuses a replaced conflict copy, and convergence again compares file names, except for the choice of the plain name.
At that release the directory simulation excused 43,892 stale saves per 100,000 seeds as undecidable, against 46,016 that it checked, and 22 keys that a replaced database reused.

### The file that stayed "not held"

The first suspects were the pauses of offers during an exchange and during a leader's streams. Both end on every path, and the paused leader played no part.
A build that logged each change of the offers repeated the failure in the third takeover of one fleet, with a pause as the only takeover fault:

1. The relay was wiped, and the device's next connection streamed three roots in its first flight.
2. Their `StreamReceipt` arrived before the `Checked` that reported the wipe, so those acknowledgements were dropped with the old ones.
3. The roots were still marked as streamed, which makes a listing skip them once, and the listing's cursor moved past them.

That order occurred in 3 of 86 connections that found a loss. Any later connection or `sync` hid it. A reported loss now forgets the answered streams.
Deleting the mark was rejected: a listing that runs before the acknowledgement is written would then offer each streamed root again.

Reading the other places that drop acknowledgements found a second cause. The store expires all of them when two connections store revisions of different incarnations,
and did not tell the engine. It now does, and the newest link to that remote lists its roots again. Each cause has a test in `crates/gannet-sync/tests/blocks` that failed before.

### The row that only the newer devices had

The fleet's logs were gone, and 7 more fleets and 720 short rounds with two devices of 0.2.0 did not repeat it. So the cause is inferred from a scenario that gives the same
three observations every time, whose script ended with the support of 0.2.0:

1. A device of 0.2.0 has its own version as a conflict copy, and its user appends a row to the plain file.
2. Before the commit, a third version arrives with as many values as the copy and the saved file. Release 0.2.0 takes the three for a rewritten state file, and supersedes the copy.
   No live version has the copy's rows now, so no device of 0.2.0 shows them. This is the rule that [forward-only files](forward-only-files.md) removed.
3. A newer device refuses to merge that version, since it was not made on a view. Its working file stays, with the rows. Its next edit commits them, and they return everywhere.

With 0.2.0 on every device, the same steps leave the rows in no working file. The site check with `--old-devices` can therefore fail without a fault in this build.

## Whether the regression tests fail on 0.1.0

120 process tests ran with the binary of 0.1.0, and 90 failed. Many stopped at a message or a status field that 0.1.0 lacks, which shows nothing about their checks of data.
A second run of those with the message and verdict assertions disabled showed the data checks failing for mounts and ignored files. Two tests were reordered to check data first.

An open write-ahead log, a file set, a stale buffer, an open log and repeated conflicts had only unit tests, or process tests that failed earlier for another reason.
`files::open_files` now shows the lost row, the mixed set, the lost line, the missing log and the surplus copies on 0.1.0.

Key binding, known-answer vectors, unknown kinds and I/O errors during a checkout are tested through the library, so they cannot run on that binary.

## The remaining tests against the old behavior

Where no released binary can run a test, the old behavior was restored in the current code behind a temporary switch. Each test passed without the switch.

| Restored behavior | Test | It fails with |
|---|---|---|
| Seal to a key's highest-ranked grant | `key_binding::`, all three | The removed member decrypts a later epoch |
| Drop an unknown operation silently | `unknown_critical_record_is_pending_reported_and_forwarded` | The exit status |
| No replay after an upgrade; no generation in the tree's cursor | `tree::unsupported::tests`, one and both | The working file is missing |
| Another block key, payload key, block nonce or change kind | `vectors::` | One, two, two and one tests |
| Another session tag | `session_messages_match_their_vectors` | |
| An I/O error counts as an edit | `failed_opens_during_a_checkout_and_its_recovery_cause_no_operation` | An operation |
| No padding | `files_of_similar_sizes_have_blocks_of_one_size`, new | Three sizes |
| A block stays assigned to a dead connection | `upload_resumes_in_a_round_trip_after_its_process_was_killed` | 69 s instead of 2 |
| A summary omits the cursor | `summary_does_not_keep_the_cursor_of_a_relay_that_was_refilled_in_another_order`, new | More than one round trip |
| A fixed keepalive interval | `reset_of_a_keepalive_shortens_the_interval_for_a_long_time` | 2,980 resets a day |
| An exclusive open on Windows | `examining_a_file_never_fails_the_open_of_a_logger`, under Wine | 42 of 2,000 opens fail |

**One test had stopped testing.** The three simulation seeds that had found the summary's fault passed with it restored, so they no longer reach that case.
The new test replaces them. The README's two misleading figures have no test.

These ran with the released binaries:

| Fault | Test | It fails with |
|---|---|---|
| 0.1.0: an edit costs the directory and every compacted file | `edit_cost::daemon_…`, new | A listing and 1.5 MB read per edit |
| 0.1.0: a commit reads every seal | `edit_cost::commit_…`, new | 918 kB more after 50 removals, against 163 kB now |
| 0.2.0: a renamed database | `renaming_an_open_database_…`, reordered | The other device's database is renamed without its log |
| 0.2.0: another file's log | `database_is_never_paired_…`, reordered | The side files change |
| 0.2.0: a small disk | `small_disk_gets_whole_files_…`, reordered | No file |
| 0.2.0: `evict` on a full disk | `evict_frees_a_disk_…`, new | "No space left on device" |
| 0.2.0: an invalid proxy variable | `malformed_proxy_variable_…`, new | A direct sync |
| 0.2.0: a dropped repository | `dropped_repository_needs_attention_…`, reordered | `pending` |

The reordered tests had stopped at a message or a status field, and the costs had only measurements. Every other fault of 0.2.0 in files, the network and membership has
a process test that failed at one of its symptoms. For an encrypted database that is the missing report, and for the page's removal and recovery key the missing control.

## After the last fixes of release 0.3.0

The machine was heavily loaded. Site runs had `--rounds 6 --faults 8`. Commit 4cef299 changed the block engine and the erasure, so most runs were repeated there.

| Run | Commit | Size | Violations |
|---|---|---|---|
| `gannet-check run --kills 1500 --seed 931000`, and `--scenario field --seed 932000` | 1d36957 | 1,890 and 1,708 kills | 0 |
| `gannet-check run --kills 1000 --seed 933000`, and `--scenario field --kills 1500 --seed 934000` | 4cef299 | 1,331 and 1,647 kills | 0 |
| The site, seeds 9301 to 9312, mixes of options | ecde900, 1d36957 | 9,979 writes, 617 kills | 1 (below) |
| The site, seeds 9321 to 9326, five with `--purge` | 4cef299 | 5,265 writes, 326 kills | 0 |
| `gannet-sim --seed 93000000`, all four modes | ecde900 | 30,000 seeds each | 1, in `--theft` |
| `gannet-sim --directories --seed 94000000` | 1d36957 | 70,000 seeds | 0 |
| `gannet-sim --seed 95000000`, `--custody` and `--theft` | 4cef299 | 30,000 seeds each | 2, in `--theft` |
| Random orders of a purge, two writers' edits, syncs and relay kills, by a temporary script | ecde900, 4cef299 | 90 and 80 repositories | No edit lost |
| `gannet-check run --seed 971000`, and `--scenario field --seed 972000`, both stopped early | 97c805c | 384 and 330 kills | 0 |
| `mutations`, stopped early | ecde900 | The first 26 planted faults | All caught |

**Theft seeds 93020037, 95006597 and 95012403 showed a fault in the check.** Each reported a live version that does not reach a new member, and their traces have the same steps:

1. An honest user approves an honest release of a version, and the honest devices that have it erase it.
2. The stolen device, which erases nothing, restores that version. Its operation spreads, and its content does not.
3. The removal keeps that operation. The only copy is now on the removed device.

No honest work is lost. `check_live_versions` calls a version honest if an honest device ever wrote its root, so it requires content that only the stolen device can supply.
Exempting every approved root would be weaker than the present check, which covers an honest restore of one. The first change exempted an approved root whose live references are all the stolen device's.
A reviewer showed that this was weaker too: with a planted fault, in which a removed author's references keep no root, it failed 7 of 10,000 seeds, and the old check 12.
The root must now also have been erasable on an honest device, and have no honest copy. A second reviewer found the same 12 seeds with the fault and none without, and the three seeds pass.
All three seeds also fail with c66bee1's change to `find_released_roots` reverted. In six runs of real processes, a writer's restore of a purged version or delta reached a new member.

**Site seed 9307, `--purge --mirror --compact --old-devices 2`.** After a purge, a device of 0.2.0 reports "earlier versions of files" as not held until it is upgraded.
It keeps the purged version, which the relay has erased and declines. One purge and one sync repeat it. Its later files are still shared, and after the upgrade it is `safe`.
So `--purge` with `--old-devices` fails `DaemonConvergence` without a fault in this build.

The changed tests and the simulation's excuses since 69e02b2 were reviewed. Every excuse is narrower than before. Three checks cover less:

- The idle tests drop TCP while the daemon connects, so they no longer measure a daemon that TCP won.
- The planted fault "update an open database through a resolution" is caught by a unit test, and no longer by the simulation.
- `numbers_that_equal_a_renumbered_key_by_chance_are_merged` lost its cases `chicks`, `plot_id` and `nest_id`, since such columns of the renumbered table are now asked about. Only `chicks` has a test of that question.

## Review of the changes since f79097c

The reviewer wrote none of that range. The two fixes below are the reviewer's, and nobody else has checked them. The machine was heavily loaded.
Site runs had `--purge --compact --mirror --rounds 6 --faults 8`.

| Run | Commit | Size | Violations |
|---|---|---|---|
| `gannet-check run --kills 1500 --seed 1310000`, and `--scenario field --seed 1320000` | 9c2136c | 1,803 and 1,745 kills | 0 |
| The site, seeds 13301 to 13306: one with f79097c as `--old-relay`, one with it as `--old-devices 2`, two with `--purge-shared` | 9c2136c | 5,252 writes, 335 kills | 1, seed 13306 |
| `gannet-sim --seed 131000000 --count 20000`, also with `--custody` | 9c2136c | 20,000 seeds each | 0 |
| The same with `--directories`, continued after the violation | 9c2136c | 20,000 seeds | 1, open |
| The same with `--theft`, which stopped at the violation | 9c2136c | 6,290 seeds | 1 |
| `mutations`, in two processes from both ends of the list | 9c2136c | 45 planted faults | All caught |
| Homes and a relay of f79097c, upgraded during a purge; a text delta for a device of f79097c | 9c2136c | One temporary script | 0 |
| `gannet-check run --kills 400 --seed 1330000`, and `--scenario field --seed 1340000`; site seeds 13306 and 13307 with `--purge-shared` | d56b528 with the first fix | 628, 607 and 102 kills | 0 |
| `gannet-sim --theft`, from seeds 0 and 131006289 | 9c2136c with the second fix | 500 and 4,001 seeds | 0 |
| `gannet-check run --kills 600 --seed 1350000`, and `--scenario field --seed 1360000`; site seeds 13308 and, with `--purge-shared`, 13309 | 308c63e | 757, 828 and 116 kills | 0 |
| `fuzz/run 60` | 9c2136c, 308c63e | 36 targets; 25.5 million inputs in the second run | 0 |

Power loss and Wine were not run.

| Bug | Found by | Fix |
|---|---|---|
| A complete delta that no operation names kept its purged base stored, and the purge counted as complete. After a wipe the relay refused it, so it stayed "not held". The inferred origin is a commit that was killed between its blocks and its operation. | Site seed 13306 | Devices and relays erase it with its base. `delta_of_an_interrupted_commit_keeps_no_purged_content` fails with the earlier binary. A purge that was applied earlier is completed at the next release. |
| A device waited for another writer's copy of a delta after retention had erased that copy, so the purge stayed incomplete. | `--theft --seed 131006289`, now a test | A writer copies the delta again. A reader still waits and reports it. |

**`--directories --seed 131008988` still fails.** A stale save equalled a conflict copy byte for byte, and its user deleted that copy before the commit.
Renaming the copy over the file gives the same files, and is a documented resolution, so the commit superseded the update, which stays in the history.
The manual now states this case. The check was not given an exemption, since that needs its own review.

### Changed tests

| Change | As strict as before |
|---|---|
| Three summary seeds became `summary_does_not_keep_the_cursor_of_a_relay_that_was_refilled_in_another_order` | Yes. It fails when the cursor is left out of the hash. |
| Two planted theft faults expect the messages of new checks | Yes. Without the new checks, the old ones catch them at seeds 2 and 92. |
| `check_last_copies` accepts any root with equal content | Yes. Only the new replacements make such roots, and each erasure now has its own check. |
| `admin_replaces_the_deltas_…` expects no approval, and the carrier in `relay_declines_…` is a reader | The rule changed. Both assert more, and a planted fault covers an unverified copy. |
| `join_by_generated_keys_is_kept_or_refused` | Its former independent layers are now refused, and another pair must merge. |
| `valid_address_token_lets_the_server_send_30_kb_…` writes in a task | The assertions on the received bytes are unchanged. It no longer requires that the server buffers 30 kB at once. |
| `open_writer_is_detected` opens the file as SQLite does | On Linux. On Windows it no longer covers a writer that shares deletion. This was not restored. |
| The others | Renames, reordered or added assertions, and changes of the API |

Four fuzz targets are new: `saved_image`, `saved_document`, `content_workbook` and `merge_other_files`. `content` now includes encoding 3, and `content_tokens` supplies a shared string.

Reading found no fault in staging from the replaced file, the exchange on Windows, `ShortOffer`, the registry's cache, the text form, the order of lanes or `Truncate`.
One assumption is new: the last check before a database's patch reuses segment hashes while the file's metadata is unchanged, where it used to hash every page.
