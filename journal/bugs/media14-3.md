# media14-3: Copying a backup over the home undid an uncommitted edit of received media

- **Found by** directed cases of media that is stored once.
- **How it showed.** After `cp -Rp BACKUP/. HOME`, the working file had the backup's bytes. A partial download in the backup, and `chmod -R` of the home, reached every device as edits.
- **Cause.** The working file was a hard link of a file in the home.
- **Fix.** It is [a copy-on-write clone](../media-stored-once.md#from-a-hard-link-to-a-clone), or else a copy. Opening the block store replaces the existing links by blocks.
- **Test.** `custody/write_to_home_changes_received_media.py`, and `hard_link_of_an_earlier_build_is_replaced_by_blocks`.
