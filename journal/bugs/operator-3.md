# operator-3: A restored relay gave its mirror no content

**Found by** the independent tester of the operator's tools.

**Symptom.** The metrics of a move said that it was complete while the new relay had no block.

**Cause.** A relay offers only its `roots` rows, which a restore left empty (operator-1).

**Fix.** The relay registers its roots before it starts its mirrors.

**Test.** `crates/gannet-cli/tests/regressions/relay/restored_relay_mirrors_no_content.py`
