# Lowering an admin to writer ended its courier consent

- **Found by** the independent tester of clients.
- **How it showed.** The relay refused the courier.
- **Cause.** A consent needed its own grant to be active, and a role change replaces that.
- **Fix.** It also lasts while the writer's grant that replaced it is active. A relay of 0.3.0 still refuses the courier, until the writer repeats `courier add`.
- **Test.** `crates/gannet-cli/tests/regressions/bundles/demotion_to_writer_ends_courier_consent.py`
