# The simulation, and the bugs in the session

**Design.** Connections are pairs of production sessions over in-memory histories. A step sends a frame, delivers one, submits a batch or makes one durable, in random order, and
frames are split so that a cut can fall at any message. Each seed switches whole kinds of fault off: with all on, one recovery hides the next fault. The block scheduler has its own simulation
(`block-scheduling.md`), the real store has `disk-faults.md`, and the real working directory has `file-system-trait.md`.

**Convergence alone is too weak an oracle.** The digest check repairs almost any mistake by comparing everything again. So the simulation also fails on a restart that has no cause: a digest mismatch
between parties that never lied. That alone catches three of the deliberate faults, among them the dropped cursor digest.

**Deliberate faults.** `cargo run -p gannet-sim --bin mutations` had 19 when this was written, and all were caught; those that the simulation checks, within the first 100 seeds. For the working directory's, see `file-system-trait.md`.

| Bug | Found by | Fix |
|---|---|---|
| After a rejected segment the receiver skipped later ones, so its dictionary no longer matched. A following `Ack` failed to decode, or could have named an operation that the relay did not hold. | Seed 47198. An earlier 100,000 seeds had passed with the bug present; an unrelated protocol change shifted the schedules. | `Tips` and `Ack` are ignored once the receiver has failed. The seed has since stopped reaching the bug: it passes with the fix removed, while `ack_that_follows_a_rejected_segment_is_ignored` fails. |
| A commit that raced with a sync in a wide repository never named the deepest head afterwards. | The dependency model (`dependencies.md`) | Depths are compared too. |
| The session's buffer counted wire bytes, but tiny operations take about fifty times as much memory. | Reading the code while writing the fuzz target | It counts decoded size. |

One seed in 200,000 found the first, so passing seeds say little about faults that need three coincidences. Run the full 100,000 after every change to the session.

**Fuzzing.** Each of the 19 targets ran for 10 minutes. `transport_flow` failed once (`bugs-transport.md`), and all 19 then ran for 10 minutes again with no finding. The `session` target ran another 10
minutes after the first fix above.
