# network-5: A mirror got no content if its stream overtook `Subscribe`

**Found by** the independent tester of the core, as a lead.

**Symptom.** In the simulation, the followed relay offered nothing for the rest of the connection.

**Cause.** `Subscribe` counted only on a link that had not loaded its remote, and a stream's offers load it too.

**Fix.** It counts in any phase.

**Test.** `mirror_whose_stream_overtakes_its_subscription_is_offered_content` in `crates/gannet-sync/tests/blocks/uploads.rs`
