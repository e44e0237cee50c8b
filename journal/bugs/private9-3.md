# private9-3: A database stays refused after the row with the link is deleted

**Found by** the independent tester of ignore rules and the search for secrets.

**How it showed** A sync refuses a database and says "delete that text". After `DELETE`, each sync still refuses it, so no other row is synced, until `VACUUM` or the invitation's end. The refusal is right, since the link is recoverable; the advice does not work.

**Cause** Without `secure_delete`, SQLite keeps deleted bytes in free space. Neither the message nor the manual names `VACUUM`.

**Fix** The error and the manual name `VACUUM`. The database stays refused until then, since a member could recover the link.

**Test** `crates/gannet-cli/tests/regressions/members/database_is_refused_after_link_is_deleted.py`, which follows the advice
