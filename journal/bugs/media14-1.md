# media14-1: Media that arrived beside an update was stored twice, and its plain file was never flushed

- **Found by** power cuts on ext4, after syncs that brought new media together with updates of databases.
- **How it showed.** The checkout copied the media, and after power loss `verify` reported the truncated plain file as damage.
- **Cause.** A new file beside a replaced one may be that file, so it gets an unread link. That proof counts links, and the checkout therefore refused the plain file's. It flushed a plain file only through its link.
- **Fix.** The proof discounts the plain file's link. A plain file that is copied joins the batch's flush.
- **Test.** `file_that_arrives_beside_an_update_is_stored_once_and_protected`.
