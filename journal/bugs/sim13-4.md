# sim13-4: A checkout panicked at an open conflict copy of a database

- **Found by** the directory simulation, in 2 of its first 200 seeds.
- **How it showed.** A colleague edited a conflict copy, which made it an ordinary file. Each checkout on a device that had the copy open then panicked. On macOS and NFS, where open files cannot be detected, it need not have been open.
- **Cause.** The check for changed row ids looked up the new version in the history of the copy's source path.
- **Fix.** An update from another path counts as one that may change ids, so it waits until the database is closed.
- **Test.** The seeds of `directory_seeds_lose_no_record_and_make_no_needless_conflict`, and a planted fault
