# Where the time goes: a bucket, a mirror and faults

## The questions for many machines

A relay with a bucket and a mirror has only met faults with 56 devices and a twelfth of the history.
At full size, does every device converge after the relay is killed, its machine is replaced, the bucket stops, a tenth of the hosts is cut off and some lose power? What does the slowest 1% wait during each?
And before the faults, how do the times compare with [the first](where-the-time-goes.md) and [the second run](where-the-time-goes-second-run.md)?

One run answers that on the earlier runs' hosts, early enough to fix what it finds. A second has the final code, and gives camps and ships a core per device.
