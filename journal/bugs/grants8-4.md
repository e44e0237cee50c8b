# grants8-4: A removed reader's grant prevents a courier

- **Found by** the independent tester of the fixes of grants and imports.
- **How it showed.** `courier add` refused the key, or the relay refused the courier. It is a remainder of [input6-1](input6-1.md).
- **Cause.** `set_courier` needs an unknown key. A grant that reaches the relay before the removal is void only on the remover.
- **Fix.** That of [limits-11](limits-11.md): devices and relays decide from the history alone, so they agree.
- **Test.** `crates/gannet-cli/tests/regressions/bundles/void_grant_prevents_courier_consent.py`.
