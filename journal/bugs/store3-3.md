# store3-3: `status` reported a clone's version as disk damage

**Found by** the independent tester of storage.

**Symptom.** An intact home showed "Lost to disk damage" while its clone had not uploaded a version.

**Cause.** The fix of check-1 separated the versions of another home only in `verify`.

**Fix.** `status` omits the same versions. A current one still shows as `cannot_supply`. The list of this home's logs is read without the writer's lock, so `status` does not wait for a commit.

**Test.** `custody/status_reports_clone_version_as_disk_damage.py`.
