# stall14-1: A purged version counted as unsent until the purge was approved

- **Found by** `gannet-check run --scenario transfers --bucket --power-loss`, once, with seed 14850.
- **How it showed.** A device had withdrawn one of a purged file's two roots. The relay declined the other, and `status` reported it as not held until `release approve`.
- **Cause.** The script needs no power loss. A commit that is concurrent with the purge names the file's delta again, and its author replaces that version. The delta then has a purged reference and a replaced one.
  Either alone withdraws a root. Together they were neither all released nor all confirmed by their authors, so only an approval withdrew it.
  The script gives the same state and the same end. The fleet's record took the root for the first version, and that fleet was not run again.
- **Fix.** A delta of purged content whose references are each released, or replaced by their author, is withdrawn. Its erasure still waits for the approval.
- **Test.** `purge/purged_delta_named_after_erasure_stays_unsent.py`, and `purge/replaced_delta_of_pending_purge_is_reported_as_unsent.py` for a commit before the erasure.
