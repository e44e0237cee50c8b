# limits-5: an invitation link in a file that is not searched is synced (open)

**Found by** a review of the journal, as a remainder of [known-B8](known-B8.md).

**Symptom.** A reader received an open invitation in an xz file, in a ZIP member with bzip2, and after 16 MiB of text. Each time he joined another repository as an admin.

**Cause.** A commit searches only the first 16 MiB of text, and 16 MiB of the members of ZIP and gzip files that it can decompress. The manual says so. PDF files, images and encrypted archives have no script.

**Not fixed.** There was no time for a further attempt.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/access/invitation_in_unsearched_file_is_synced.py`.
