# Remainders of fixes

The journal files below name a limit of their fix. Each was sorted for release 0.5.0. A row says *run* if a script decided it. The others rest on their journal file and on the changes since, and were not tried on real processes.
The list comes from a search of the files that changed after commit 9f169d3d, and may be incomplete. The remainders that were reproduced earlier are `bugs/limits-*.md`.

## Open bugs

| Fix | Remainder | Expected-failure case |
|---|---|---|
| [unread9-2](bugs/unread9-2.md) | A killed eviction of an unread database ends the proof. Run | `evicted_database_loses_unread_proof.py --killed` |
| [power6-13](bugs/power6-13.md) | A copy that is edited again after a killed merge | `interrupted_merge_of_edited_copy_ends_conflict.py --edit` |
| [merge2-6](bugs/merge2-6.md) | A rounded conversion of sorted records | That of [limits-4](bugs/limits-4.md). `docs/merging.md` has the variant in which the records double |
| [merge-5](bugs/merge-5.md) | Ids outside the synced files | Its own. `docs/merging.md` and `docs/specification/merges.md` have the variants |
| [known-B8](bugs/known-B8.md) | Links in formats that are not searched | That of [limits-5](bugs/limits-5.md) |
| [network7-1](bugs/network7-1.md) | An old URL's port wins | That of files8-1. `docs/specification/membership.md` has the late announcement |

## Fixed

| Fix | Remainder | By |
|---|---|---|
| [power6-16](bugs/power6-16.md) | An update in WAL mode that is interrupted before its checkpoint counted as read. Run | Its second fix |
| [saves9-7](bugs/saves9-7.md) | The update of a file that was renamed over another arrives later. Run, as `--fetched-later` | [The unknown base](unread-updates.md) |
| [private9-1](bugs/private9-1.md), [ignore10-1](bugs/ignore10-1.md) | Retained rules did not follow some moves | [Rules in the directory](local-ignore-rules.md). What remains for tracked, ignored files is in `docs/specification/working-directory.md` |
| [merge5-5](bugs/merge5-5.md), [clients-25](bugs/clients-25.md), [clients-10](bugs/clients-10.md), [grants9-1](bugs/grants9-1.md) | Each needs a running program of 0.3.0 | Nothing: those programs are no longer supported |

## Documented limits

| Fix | Remainder | Page in `docs/` |
|---|---|---|
| [power6-1](bugs/power6-1.md) | A block that fails two reads is missing content, so a stale save gets only a notice | `specification/saves.md` |
| [known-B14](bugs/known-B14.md) | A needless conflict after a kill, with a log above 64 MiB | `specification/saves.md` |
| [upgrade6-4](bugs/upgrade6-4.md) | A merge of 0.3.0 that cannot be reproduced | `compatibility.md` |
| [power6-7](bugs/power6-7.md) | A deleted set beside a concurrent edit needs `restore --at` | `specification/working-directory.md` |
| [storage10-4](bugs/storage10-4.md), [storage10-2](bugs/storage10-2.md) | A link that a letter follows; one large xz stream at a time | `specification/working-directory.md` |
| [merge5-2](bugs/merge5-2.md), [merge5-4](bugs/merge5-4.md) | A conflict where a deletion or rename may have changed a copied id | `specification/merges.md` |
| [access-16](bugs/access-16.md) | The bounds of a purge's search for edited copies | `purge.md` |
| [known-A7](bugs/known-A7.md) | Whom `whereis` counts | `members.md` |
| [record9-5](bugs/record9-5.md) | An evicted, unsent file of up to 4 KiB is only in the home | `custody.md` |
| [input6-1](bugs/input6-1.md), [input6-5](bugs/input6-5.md), [input6-6](bugs/input6-6.md), [input6-10](bugs/input6-10.md), [input6-11](bugs/input6-11.md) | What a hostile member can stall or keep | `threat-model.md` |
| [operator9-3](bugs/operator9-3.md), [limits-13](bugs/limits-13.md) | An invitation of 0.3.0 needs `reconcile`; a killed `organization create` leaves its keys | `organizations.md` |
| [clients-24](bugs/clients-24.md), [inputs-8](bugs/inputs-8.md) | Writes that wait for the hourly scan | `daemon.md` |
| [network5-1](bugs/network5-1.md) | A rate limit applies to each process | `guide.md` |
