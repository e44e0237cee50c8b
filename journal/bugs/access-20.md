# access-20: `purge --keep-current` erased current files

**Found by** the independent tester of access and purges.

**Symptom.** With 29 files missing and their deletion unconfirmed, the dry run said "delete 0 files", and the purge erased all 29 on every device.

**Cause.** The command first committed the directory with `allow_mass_deletion`, and its dry run did not.

**Fix.** `--keep-current` commits nothing from the directory, and is refused, also as a dry run, while a tracked file is edited or missing. A full purge commits only edits, and its dry run counts them. Cost: a script that edits and then purges must commit in between. Content that 0.3.0 erased cannot be recovered.

**Tests.** `crates/gannet-cli/tests/regressions/purge/purge_keep_current_erases_unconfirmed_deletions.py`, `crates/gannet-cli/tests/regressions/purge/purge_differs_from_its_dry_run.py`.
