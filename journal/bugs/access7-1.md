# access7-1: a removed person stays a member if the remover lacked the join

- **Found by** the seventh independent tester of membership.
- **How it showed.** One admin removes Bob without having his join, while another changes his role or grants him another repository. He keeps that grant, also after `reconcile`.
- **Cause.** The revocation of the invitation excludes his use, so the planner did not count the key as his. `find_direct_grant` matches only a named grant in the same repository, and a role change has no name.
- **Fix.** The planner records excluded uses separately, and uses them only for removals. Since a link's holder can redeem it for any key, it spares admins and the directory's devices, and a repository in which the key has a grant under another name, or an unnamed one that does not follow the person's. The remover's sync applies it by the invitation's origin. No format change.
- **Test.** `crates/gannet-cli/tests/regressions/members/role_change_keeps_removed_person_after_unseen_join.py`; `removal_spares_other_users_of_the_link.py` guards the other members.
