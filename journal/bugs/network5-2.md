# network5-2: A captive portal that never answers delays the daemon after the sign-in (open)

**Found by** the independent tester of the second fixes to connections.

**Symptom.** On an HTTPS-only network the daemon pushed 149 s after the sign-in, unless an interface changed. 0.3.0 stalls too.

**Cause, by reading.** The deadline in `Race::wait_for_winner` records no failed address and keeps the resolved name, so the portal is dialled again with a doubled timeout.

**Not tried.** A timeout should resolve the name again, without ending the doubling that narrow links need.

**Test.** `crates/gannet-cli/tests/regressions/clients/silent_captive_portal_blocks_daemon_after_sign_in.py`, expected to fail.
