# Checks of 0.5.0

A tester who wrote none of the product's code made these checks, on real processes and on tmpfs. Most ran on builds from before the last fixes.
The random drivers were throwaway scripts on the regression harness. Each find became a script with a control.

## Finds

| Bug | Found by | State |
|---|---|---|
| [access12-1](bugs/access12-1.md): a concurrent lowering kept a device that a removed one added | Random histories | Fixed |
| [access12-2](bugs/access12-2.md): the same, if the remover first lowers the device and is lowered itself | Random histories, after that fix | **Open** |
| [private12-1](bugs/private12-1.md): `evict` deleted a `.gannetignore.local` that 0.4.0 had committed | Commands on an upgraded directory | Fixed |
| [private12-2](bugs/private12-2.md): an adopted copy without `.gannetignore` sends ignored files | Adoption of imperfect copies | Fixed |
| [adopt12-1](bugs/adopt12-1.md): an incomplete copy with `.gannet/` deletes files everywhere | The same | Fixed |
| [unread12-1](bugs/unread12-1.md): a stale save after two renames dropped an unread update | Random file operations | Fixed |
| [unread12-2](bugs/unread12-2.md): a directory over an unread update deleted it | The same, under a daemon | Fixed |
| adopt12-2: `clone` into an outdated copy with `.gannet/` publishes its deleted and purged files | The same copies, after the fix of adopt12-1 | **Open at e4697946**, and not in 0.4.0 |

The scripts of the six fixed bugs were run again on a build with the fix.

### adopt12-2

1. Commit and sync ten files, and copy the directory with its `.gannet/`.
2. In the original, update one file, delete one and purge one. Add a member, and sync.
3. That member clones into the copy, and both sync.

The deleted and the purged file return on both devices, and the outdated one becomes a conflict. `join --adopt`, and a copy without `.gannet/`, are right.
A directory with the repository's marker is not "occupied", so `clone` attaches it before it has pulled any operation. Since c803b4cd that drops the copied records, while the adoption has nothing to compare with,
and `IsInitialized` stays set. The cause is from reading the code. Such a directory should be attached after the pull, as any other copy is.

## The promise check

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

## Other inputs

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

### Outcomes that are limits

| Outcome | Why it stands |
|---|---|
| After a non-admin's removal, an admin's concurrent invitation or new grant gives access (5 histories). | By design. The manual claimed otherwise, and now says so. |
| An admin on 0.4.0 lowers the remover concurrently, and the removal does not count (2). | Documented |
| The remover's home is restored to before the removal, and it then removes and adds the device itself (2). | Its own later decision |
| A file that arrived renamed and edited is deleted unread, in a commit that adds no file. The update leaves the tree. | It counts as a new file |
| Two devices edit one `.gannetignore` concurrently. The rules in the conflict copy do not apply, so files that only they match are sent (45 directories). | The manual covers only an update that waits. Users may expect more. |
| The content of a `.gannetignore` above 4 KiB has not arrived, as under `--no-content`. A new file that it matches is sent, as with 0.4.0. | The device cannot know the rules, but it could defer new files of that directory |

One message is wrong: after a held file is deleted, `status` says that `gannet sync` sends its earlier versions, although the hold still keeps them.

## Changed tests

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

## Not tried

- Power loss, although fewer flushes make it the largest new risk. Kills on tmpfs lose no cached write.
- Retention's second clock, the join check and the page.
- Bad links and the new congestion controller, the relay in overload, and a relay that lies other than by losing data.
- Shapefiles and workbooks under the unread rule, case-folding or FAT file systems, Windows and macOS.
- Long runs: the manual's commands use 1,000 kills for one scenario.
