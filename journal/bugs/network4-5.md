# network4-5: `sync` exited 0 on the acknowledgement of an unchecked relay

**Found by** the independent tester of the network fixes.

**Symptom.** Exit status 0 while `status` said `not_held`. It was a regression.

**Cause.** The block store now keeps an unchecked relay's answers, and `has_content_to_transfer` took them as final.

**Fix.** For an unchecked relay it uses the holding status, as `status` does.

**Test.** `crates/gannet-cli/tests/regressions/network/sync_succeeds_on_acknowledgement_of_unchecked_relay.py`
