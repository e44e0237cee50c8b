# The theft simulation runs the product's erasure rules

Five seeds failed at release 0.4.0: [the checks of that release](checks-of-0.4.0.md#theft-seeds) list them. The simulation ran `ErasurePlan`, but the library added two rules around it, which the simulation
skipped: the exemption of revived versions, and the copy of an [undelivered one](bugs/theft-1.md). It also erased before it wrote its copies, while the product reviews again in between.

Both rules are now inside `ErasurePlan::new`, so no caller can skip them, and the simulation has the product's order. It still has its own working directory and storage, and does not run the merge rules of a purge.

Any change to the block engine changes what a seed does, so on the current code the five pass for no reason. They were run on the engine of 0.4.0 instead:

| Seed | Without the change | Change |
|---|---|---|
| 2276017846 | Fails | The rule for undelivered versions |
| 2311049132 | Fails | The check accepts that a user compacted and overwrote its own copy, as the custody rule does |
| 2311098220 | Fails | The check's exemption of a stolen restore also holds if a forged copy is in its entry |
| 2311001388, 2311031287 | Pass: the new order or the exemption changes their steps | For the first, the check exempts a stolen rename whose every copy was purged with approval. No seed exercises that now. |

Seed 2311001157 then showed a fault of the product. The thief renamed a replaced delta, and named both that version and the honest copy in forged replacements. The rule skipped any replaced version, so the path stayed pending.
It now skips only purged ones.

With the exemption, 6 of 400 seeds copy a revived version where 22 did, and 4 of 1,100 on the current block engine. The first 100 have none, so a test of its own now requires that case.

After these changes, 10,000 seeds passed: 2,500 each from 2311001158, 2312000000, 2313000000 and 2314000000. One in 20,000 failed before, so that does not show that none fails.
