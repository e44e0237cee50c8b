# access9-3: a removed admin keeps the link of a concurrent import

**Found by** the independent tester of organization access.

**How it showed.** Bea imports Carol, and the admin Ann receives the link's secret. Alice, who lacks that import, removes Ann. Alice and Bea both sync and run `reconcile`. Ann's link then admits a new device as a writer, which reads work written after the removal.

**Cause.** `end_directory_invitations` blocks only the invitations in the remover's directory. Nothing later ends one whose entry is concurrent with the removal.

**Failed attempt.** Each import and `reconcile` blocked the unused invitations whose entry is concurrent with the removal of a device from the directory. The test passed, but that caused [access10-1](access10-1.md): a use that had not arrived counted as none, so any later import could remove a legitimate member and exclude her work. The change was undone. Limiting it to `reconcile` was not tried, since that command can lack the use too.

**Fix.** The removal writes a directory entry that says that its review is pending. The remover's first sync after which a remote holds the removal ends the invitations that have arrived since, as if it had synced first, and closes that entry.
An import that reaches the relay later was never served to the removed admin, so its links stay, as [access10-1](access10-1.md) requires. A dishonest relay, a peer or a bundle can still give that admin such an import; `invite revoke` ends its links.

**Test.** `crates/gannet-cli/tests/regressions/members/removed_admin_keeps_link_of_concurrent_import.py`
