# private9-4: Each status and sync decompresses a refused archive again

**Found by** the independent tester of ignore rules and the search for secrets.

**How it showed** With a refused 26 MB bzip2 file whose first line has the link, each `status` takes 8 s of CPU time (before: 0.01 s), and each sync 10 s. An idle daemon uses 45% of a core (control: 0%), and a new file reaches a colleague in 15 to 19 s (control: 1 to 2 s). Renaming a committed archive of that size also takes 10 s.

**Cause** `visit_archive_members` cannot stop after a match. `separate_secret_files` and each commit search an unchanged file again, since only its path is stored. `leave` computes the status twice.

**Fix** `.gannet/refusals/` stores the digest of each refused file and the public key of its link. While the digest is equal and the link is live, nothing is searched again. An unreadable entry counts as none.

**Cost** Each `status` still hashes a refused file, and each commit reads it. A changed or renamed archive is decompressed once, in full.

**Test** `crates/gannet-cli/tests/regressions/members/refused_archive_is_decompressed_by_each_status.py`, and `members/refusal_outlasts_its_secret.py` for the end of a stored refusal
