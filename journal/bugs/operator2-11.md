# operator2-11: A relay with a full disk served no content after a push

**Found by** the independent tester of the operator's tools.

**Symptom.** A device or mirror with an unsent operation never got held content.

**Cause.** The failed write closed each connection, and a client transferred no blocks after a refused exchange.

**Fix.** After a failed write, and while under 1 MiB is free, the relay refuses pushes as `Unavailable` and keeps the connection. A client fetches content after that refusal, and after one for the quota. Granting the link after each refusal brought back part of [core-10](core-10.md), and pausing its offers kept a sync from ending, so it is granted once per connection, and later pushes stream no blocks. The one connection whose write first fails still ends. Devices of 0.3.0 still fetch nothing, and neither does any device if writes fail for another reason.

**Test.** `crates/gannet-cli/tests/regressions/relay/full_relay_serves_no_content_after_push.py` and `sync_with_full_relay_ends.py` beside it
