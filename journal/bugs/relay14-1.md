# relay14-1: small pulls took 6 s on a full outgoing link

**Symptom.** In two of four runs of `full-link`, pulls of 150 kB took 0.8 s at the median and 6 s at p99, as without any limit.

**Cause.** The trial at half the rate began with full send buffers. Their losses outlasted its 3 s, so the controller recorded them as unrelated and lifted the limit.
A trace with 500 downloads that start at once showed that. The two original runs had none. The later start of the limit since `ac10de74` makes the backlog longer.

**Fix.** The trial counts no sample in which much more arrives than was written, and the samples count acknowledged and lost packets. See [the measurements](../relay-overload.md#measuring-the-link).

**Tests.** `losses_of_a_long_backlog_do_not_end_the_limit` and `losses_above_the_capacity_confirm_it_although_they_lower_the_delivery_rate`.
