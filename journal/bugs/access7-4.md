# access7-4: ending a successor link removes the device that has used it

- **Found by** the seventh independent tester of membership.
- **How it showed.** A device used both its replaced link and the new one. The admin synced one repository at a time, and the device lost the added repository and its work there. A regression of [access5-3](access5-3.md).
- **Cause.** The sync revokes the new link in repositories that it has not pulled, and `admit_late_redeemers` found no grant that justified the excluded use.
- **Fix.** It widens the cutoff if the directory lists each revocation of the link, gives that device the role, and the same unblocked key is a member through the replaced link. Cost: the device sees itself as removed until the admin has synced that repository. While any excluded use has no replacement, an admin's membership maintenance reads the directory.
- **Test.** `crates/gannet-cli/tests/regressions/members/end_of_successor_link_excludes_its_concurrent_use.py`; `ended_successor_link_admits_only_the_joined_device.py` guards against other admissions.
