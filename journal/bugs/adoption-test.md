# adoption-test: a process test of adoption sometimes ended with a conflict

**Found by** runs of the whole process suite under load, since before release 0.3.0.

**Symptom.** `adopted_file_whose_version_is_a_delta_needs_only_the_changed_chunk` ended with a conflict. It never failed when it ran alone.

**Cause.** Most likely the harness. A child that another test thread spawns shares the descriptor of a file being written until its `exec`.
`sync` then rightly defers the new file, with a warning, so the second device's copy equals no version. Holding a descriptor open during that `sync` gives exactly this result. No failing run was traced.

**Fix.** The harness's `write_file` locks the file, and waits until every copy of its descriptor is closed.

**Tests.** That test, unchanged.
