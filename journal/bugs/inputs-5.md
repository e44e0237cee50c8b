# inputs-5: merged files made every command quadratic

**Found by** the independent tester of inputs.

**Symptom.** `ls` took 6 s with 2,000 merged files.

**Cause.** The outcomes of all merges were parsed again for each path.

**Fix.** They are parsed once for each layout.

**Tests.** `crates/gannet-cli/tests/regressions/merge/merged_files_make_every_command_quadratic.py`.
