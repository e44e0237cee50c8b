# Leads of the tester of membership and erasure

| Lead | Result |
|---|---|
| Two admins change one open invitation's role, and it has two uses | Shown and fixed: [access-35](bugs/access-35.md) |
| A failed discovery lets `discover` rejoin after `leave` | Shown and fixed: [access-36](bugs/access-36.md) |
| A removed device can create invitations | Shown and fixed: [access-34](bugs/access-34.md) |
| A killed removal of an organization admin leaves the invitations open, and cannot be repeated | `member remove` now ends them first. From reading only, with no test of the kill. An import that removes an admin still ends them last. |
| Removing an organization admin from a stale state excludes its `organization remove` | Run. Since [access-5](bugs/access-5.md) the revocations are repeated, and the device stays out through `reconcile`. The directory lists the person again, and the sync names the excluded entries. |
| A stolen junior admin's removal in the directory is signed again | Run. No sync signs it. The next import or `reconcile` does, and names the person, also after the junior's removal with the default cutoff: that is how a removal above one's rank is completed, and the entry has the same bytes. |
| A join that is concurrent with an import's role change has its work excluded | Run. A higher role keeps the work. After a change to reader it is excluded, as after a `member role` without a sync. Keeping it would let the link's holder write with the former role at any later time. |
| A join that is concurrent with `none` for the invitation's first repository loses the others | Shown and fixed: [access-37](bugs/access-37.md) |
| An import of `none` that fails after its revocation blocks the device | Not run. The withdrawal follows the revocation on purpose, so that a crash grants nothing. `organization restore --device` undoes it. |
| A link whose slashes have JSON escapes is committed | Shown and fixed, as a variant of [known-B8](bugs/known-B8.md) |
| A contest returns if the admin that decided it is lowered concurrently | Not run. `status` shows the contest, and another removal decides it. |
| After `member remove --all` and a deliberate `member add`, a sync advises `member remove` | Not run. The directory still blocks the key, and the message also names `organization restore`. |
| `organization_load.py` fails for the seeds 112, 113 and 125 | Run. Seeds 112 and 125 showed [access4-9](bugs/access4-9.md). They still fail, since a repository that was granted to a used invitation needs another import, as documented. In 113 the load never uses a new link, which works. |
| Two imports that create one name give two repositories | Not run. Later imports refuse the name and ask for an id. |
| The leads about purges and retention: cancelled purges, `--versions`, undecryptable versions, a rotated key's approval, and cleartext in views | Not tried with the membership fixes. |
