# A reissued link stays open after a timely use of its expired predecessor is admitted

- **Found by** the independent tester of the fourth membership fixes.
- **How it shows.** A join reaches the admin after the link's expiry, and after a repeated import has printed a new link. The device is admitted, and the new link admits a second device under the same name.
- **Cause.** Neither `admit_timely_redeemers` nor the planner ends the device's current invitation. Before the fix of [access2-9](access2-9.md), only the second device was admitted, and the first lost its membership and work.
- **Fix.** As [access5-3](access5-3.md).
- **Test.** `crates/gannet-cli/tests/regressions/members/reissued_link_stays_open_after_timely_use.py`, also with `--only-sync` and `--same-device`
