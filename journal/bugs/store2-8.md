# store2-8: One relay's answer made versions lost that another relay held

**Found by** the independent tester of the fixes to the block store and the relay.

**Symptom.** A compacted device that had lost its block index reported `lost`, and later downloaded all earlier versions.

**Cause.** The first answer of any remote, and even a local rebuild, confirmed the loss.

**Fix.** The device stores each remote's answer, and confirms the loss once every configured relay has given one. A version with a working file is still committed again after the first (core-1). A relay also gave that answer for a complete root while a recheck was due, and now measures such a root first.

**Test.** `crates/gannet-cli/tests/regressions/custody/one_relay_answer_makes_held_versions_lost.py`, `crates/gannet-sync/tests/blocks/custody.rs`
