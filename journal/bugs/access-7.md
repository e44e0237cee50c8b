# A later repository was granted to a used invitation

- **Found by** the independent tester of membership and erasure.
- **How it showed.** The person never got it, and after a removal the device joined it with its old link.
- **Cause.** The planner left the role with the invitation although its device was known, and a removal did not end it.
- **Fix.** A known device is granted directly, and its invitation ends. A removal ends the invitations that the device used, in every repository that it covers. A join that was cut short then completes by `discover`.
- **Test.** `crates/gannet-cli/tests/regressions/members/removed_device_rejoins_with_used_link.py`
