# Ending one repository and changing a role excluded a concurrent join

- **Found by** the independent tester of the third membership fixes. The test `damaged_file_is_refused_by_line_or_grants_what_its_dry_run_named` showed the two open links.
- **How it showed.** The person lost the remaining repository and the work in it. Without a role change, one device had two open links.
- **Cause.** The first fix of [access-37](access-37.md) left the replaced link open, and only while its role stayed.
- **Fix.** The import revokes the replaced link, and names its successor in the optional body 16. If a use arrives while the successor is open, the importer's sync admits that device and ends the successor, as after a role change. A link that had expired or was revoked by a user gets no successor. A use that an import excluded does not block the device when it gets that repository again.
- **Test.** `crates/gannet-cli/tests/regressions/members/ending_one_repository_with_role_change_excludes_join.py`, `crates/gannet-cli/tests/regressions/members/replaced_invitation_admits_one_device.py`
