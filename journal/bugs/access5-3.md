# The successor of a replaced link stays open in a repository that the import added

- **Found by** the independent tester of the fourth membership fixes.
- **How it shows.** A device joins concurrently with an import that ends its link's first repository and adds another. The new link then admits a second device under the same name.
- **Cause.** `admit_late_redeemers` revokes the successor only in the repositories that have the late use. In `add_credential`, `is_ended` reads only the redeemers of that credential, and not those of the device's other credentials.
- **Fix.** The planner ends a device's unused invitations in every repository once a member that is not blocked has used one that they replaced. The sync that admits the use applies that rule alone, and grants nothing. It leaves a named successor to that repository's own admission: a first attempt ended it earlier, and so excluded the device's work there, as in [access4-5](access4-5.md). If another admin's new link arrives later, the next import or `reconcile` ends it. The links of two admins that invited one device concurrently both stay open, as documented. Cost: a use of the new link that is concurrent with its end is excluded, as for any revoked link, unless the same device made it ([access7-4](access7-4.md)). Also fixes [access5-5](access5-5.md).
- **Test.** `crates/gannet-cli/tests/regressions/members/successor_link_stays_open_in_added_repository.py`, also with `--only-sync`
