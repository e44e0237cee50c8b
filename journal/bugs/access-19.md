# access-19: the advised `restore --at` never completed for a removed device's file

**Found by** the independent tester of access and purges.

**Symptom.** It exited 3 and advised a sync, every time.

**Cause.** Relays take a removed device's operations and refuse its content, so that it cannot fill them. The hint did not know that.

**Fix.** The error and the manual name what works: `--widen-cutoff`, or a copy from that device. Relays still refuse the content.

**Tests.** `crates/gannet-cli/tests/regressions/members/excluded_offline_file_cannot_be_restored.py`.

**Still open.** `restore --at` alone never writes the file. Expected to fail: `crates/gannet-cli/tests/regressions/members/excluded_offline_file_cannot_be_restored.py --require-file`.

**Two histories.** (1) An honest device wrote the file offline before its removal. (2) A stolen device writes it afterwards, from the same state. Relays see the same excluded operation and blocks, so accepting (1) lets (2) fill the quota after its removal. `--widen-cutoff` is the admin's statement that it is (1).
