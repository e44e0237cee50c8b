# Refused actions left effects

- **Found by** the tester of the page, in Chromium.
- **How it showed.** A recovery into a bad directory made the device an admin. A stop during Create left a repository with no directory. Join accepted a directory inside a repository.
- **Cause.** The directory was first used after the grant or the registration was written, and only Create checked its place.
- **Fix.** All three first check the place, and write a probe there. Create registers the repository last, in one step with its directory and relay.
- **Test.** `crates/gannet-cli/tests/regressions/page/refused_actions_leave_effects.py`
