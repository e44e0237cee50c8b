# operator2-12: A mirror got no content from a relay at its quota

**Found by** the independent tester of the operator's tools.

**Symptom.** The new relay of a move got no block.

**Cause.** The old relay refused the mirror's operations, and an exchange that fails authorizes no blocks.

**Fix.** A mirror's operations are exempt from the quota, so members of the old relay also get the announcement. Cost: the mirror's own quota bounds them instead.

**Test.** `crates/gannet-cli/tests/regressions/relay/mirror_of_relay_at_quota_gets_no_content.py`
