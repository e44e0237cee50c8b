# The session: where it differs from the starting design

The starting rules came from a model with no first flight, no `Ack` and no liar. These changes came from writing them as state
machines, and the simulation's mutation runs show that each remaining check is needed.

**Branches instead of ancestry walks.** Each stored segment belongs to a linear branch, and a fork starts a new one. "What the
remote holds" is then one sequence number per branch, and the same type serves skipping, held status and cutoffs.

**One restart mechanism.** The design had three recoveries inside an exchange: resend after `Tips` for a first flight with a missing
predecessor, exponential ids for a fork, and a rerun for a digest mismatch. Each needs rules for messages that are still in
flight. Now the responder ends the channel, and the initiator opens another with stricter settings. Late messages name a closed
channel and are dropped. It costs one round trip, only after a restore.

**The responder checks its own presumptions.** In the design each side checks that it ends up with the other's tips, which needs
`Tips` in every exchange. After the push is durable the responder holds all stated tips, so it can tell by itself whether it
skipped something wrongly. The usual sync therefore carries no `Tips` and no `Ack`, only a one-byte `Pushed`.

**A checksum for `Done`, not the hash of the heads.** The initiator must compute the digest of the *responder's* set while commits
and other sessions write to its store. Heads of a subset need a second head computation. Rerunning until the store is quiet starves
a mirror. A sum of ids lets it subtract the concurrent additions. The sum is weaker against a colluding member, and
`docs/specification/protocol.md` states how.

**A revoked key's push is its own exchange.** The first idea was to accept a normal exchange and ignore foreign segments. With no
tips disclosed, the device would then upload every foreign log before its own.

**Grant proofs count only unknown grants.** A revoked device still has its old grant, signed by a current admin. Found while
writing the check; it is now one of the mutations.

**Foreign segments wait for the first `Ack`, not only for `Tips`.** On a ship, `Tips` returns before the shipmates' first flights
have passed the shared uplink, so everyone would send everyone's segments.
