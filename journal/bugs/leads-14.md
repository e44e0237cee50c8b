# Stale-save notices stopped at 20

**Found by** the reviewer of the shared causes.

**Symptom.** A deleted row returned in 25 files, and `sync` and `status` named 20.

**Cause.** At most 20 notices of one kind were stored, and commands print from that list.

**Fix.** The limit applies to each file's notices. A commit stores those of a batch in one write, so the cost stays linear.

**Test.** `saves/stale_save_notices_stop_at_20.py`.
