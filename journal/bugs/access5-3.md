# The successor of a replaced link stays open in a repository that the import added

- **Found by** the independent tester of the fourth membership fixes.
- **How it shows.** A device joins concurrently with an import that ends its link's first repository and adds another. The new link then admits a second device under the same name.
- **Cause.** `admit_late_redeemers` revokes the successor only in the repositories that have the late use. In `add_credential`, `is_ended` reads only the redeemers of that credential, and not those of the device's other credentials.
- **Still open.** No fix was attempted, for lack of time. The planner would have to end a credential in all repositories once another credential of the device has an admitted use. [access5-5](access5-5.md) needs the same rule.
- **Test.** Expected to fail: `crates/gannet-cli/tests/regressions/access/successor_link_stays_open_in_added_repository.py`
