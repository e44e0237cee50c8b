# A promotion and a lowering ended a courier consent

- **Found by** the independent tester of the second membership fixes.
- **How it showed.** `courier list` was empty.
- **Cause.** Only an admin's grant could be replaced, and only once.
- **Fix.** A consent lasts through any chain of lowerings to writer.
- **Test.** `crates/gannet-cli/tests/regressions/bundles/promotion_and_lowering_end_courier_consent.py`
