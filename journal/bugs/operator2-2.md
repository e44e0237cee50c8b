# operator2-2: A move's metrics were 0 while the new relay lacked content

**Found by** the independent tester of the operator's tools.

**Symptom.** With a full quota, an unreachable old relay or a rejected token, both metrics said that the move was complete.

**Cause.** They counted only running exchanges and accepted offers.

**Fix.** `mirror_pending_repositories` also counts failed exchanges, and is at least 1 while the mirror is not connected, before its first exchange, and after any refusal of content until a restart. Still open: both metrics are 0 for the round trip between an exchange and its offers, and while a deferred offer waits 30 s, since only the sender knows what it has not offered. The manual therefore asks for a minute at 0.

**Test.** `crates/gannet-cli/tests/regressions/relay/move_metrics_ignore_refused_content.py`

**Test of what is open.** `crates/gannet-cli/tests/regressions/relay/move_metrics_are_zero_before_offers_arrive.py`. The round trip is reproduced, and the deferred offer is not.
