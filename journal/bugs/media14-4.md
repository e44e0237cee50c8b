# media14-4: A device acknowledged a version that an edit in place had destroyed

- **Found by** a review of media that is stored once.
- **How it showed.** The author's `evict --trust-device` succeeded, and no device had the version. An edit after the eviction had the same result.
- **Cause.** The device's only copy was the working file's inode, and it detected an edit by the modification time.
- **Fix.** That of [media14-3](media14-3.md). No edit reaches the home's copy.
- **Test.** `custody/edit_in_place_destroys_acknowledged_version.py`.
