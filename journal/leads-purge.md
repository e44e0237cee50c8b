# Leads of purges and the theft simulation

## Theft seeds

The simulation was built at 513bcd4, d77dd24, 278dcf6 and the parent of 3d55e3a.

| Seeds | First pass | Trace |
|---|---|---|
| 880000972, 880002351 | 278dcf6 | access-11. |
| 880029534 | After the parent of 3d55e3a | access-11. |
| 880042455 | d77dd24 | The steps are equal until writers no longer copy a "revived" version after the removal. That fits access-1: the version was not live by the tree's rule. |
| 880047020, 880052708 | d77dd24 | The steps are equal in the first, and differ from one more erasure in the second. That fits access-1: a version that only releases took for current was protected from its purge. |
| 880045131 | d77dd24 | Retention releases nothing at step 33, where it did before, which fits access-18. The run differs from there, so its pass does not prove that its cause is fixed. |

The scripts of access-1, access-11 and access-18 show those causes on real processes. The seeds' own histories were not replayed there.

**Seed 770005045: the check was wrong.** `check_device_erasure` did not count a compacted copy, which `check_last_copies` counts.
The patch of the tester of known issues was reviewed by the fixer of purges: the copy counts only if that device has its working file and every block that the file does not give.
Three planted faults were run and are caught: no verification of a copy (seed 88), any admin's countersignature (0), and a release whose superseding operation is excluded (92).
The last is now first reported as a lost live version, so `mutations.rs` expects that text. The other seven were not run.

## Other leads

| Lead | Result |
|---|---|
| After an approved plain purge and its admin's removal, the file stays `waiting_for_content` | Open as [remainders-3](bugs/remainders-3.md). The removal cancels the deletion, and a device that is offline may still have the content, so deleting the file unasked would let a stolen admin destroy it. The status lists the excluded deletion. Its `--widen-cutoff`, or another `purge`, ends the wait on real processes. |
| Purged blocks in old packs | Fixed as purge-1. |
| Purged bytes that remain in a rebased delta, in a reader's delta or under a former name | Only read. Each is listed by `purge`, `status` or `release list`, and erasing it unasked would destroy the only copy of an edit or of another path's version. The orphan delta of a build before c8f6cc1 was not tried. |
| The theft check exempts a version that only the stolen device has restored | Only read. Every honest copy was erased with approval, and the removed device cannot upload, so no replica can supply it. The file waits visibly. The exemption stays. |

## Reports of an offline leave

These leads of an independent tester were not followed.

- If everything is paused and the only repository is then left offline, the daemon still connects for the report. It was seen once.
- By the code, the report does not count toward the daily budget.
- The check of compacted conflict copies ([record9-4](bugs/record9-4.md)) has not run under a daemon.
- Since [record9-3](bugs/record9-3.md), [leads-3](bugs/leads-3.md) also applies to purged files, and a correction after two purged updates gets a false notice.
