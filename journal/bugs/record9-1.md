# record9-1: A malformed `HTTPS_PROXY` advises installing the same version on both sides

**Found by** the independent tester of the core and the daemon.

**How it showed.** With `HTTPS_PROXY=http://127.0.0.1:80x80`, `gannet sync` exits 1 with "HTTPS_PROXY has an invalid port; expected http://[USER:PASSWORD@]HOST:PORT; install the same version of Gannet on both sides". The manual says that an error names the next step, and this one is wrong. Release 0.3.0 does the same.

**Cause.** `suggest_for_connection` in `crates/gannet/src/network/report.rs` has no arm for `TransportError::InvalidProxyVariable`, so it takes the hint of every other error that is not retryable.

**Fix.** The hint is "correct or unset the variable". `InvalidPin` and `HttpsDisabled` fell into the same arm, and now have fitting hints too.

**Test.** `network/malformed_proxy_variable_advises_upgrade.py`
