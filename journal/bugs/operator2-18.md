# operator2-18: A lost pack raised no documented alert

- **Found by** the second independent tester of the operator's tools.
- **Showed.** `block_bytes` fell to 0 while `damaged_blocks_total` stayed 0. Damage that a download found before the scrub was not counted either.
- **Cause.** Only the scrub's report raised the counter.
- **Fix.** The block store counts blocks in the two functions that drop them, for damage and for a missing or truncated pack, and the metric reads that count.
- **Test.** `regressions/relay/lost_pack_raises_no_alert.py`.

The first version counted a block inside the transaction that dropped it, so `scrub_finds_a_damaged_block_and_a_holder_sends_only_that_one_again` once synced before the drop was visible. The count now follows the commit.
