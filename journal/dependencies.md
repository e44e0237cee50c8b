# Dependencies with hundreds of concurrent writers

**Problem.** If an operation names every head, a commit in a repository with 500 active writers names about
410. At 66 bytes each that is nine times the floor bytes of its 8 operations.

**Method.** `cargo run --release -p gannet-sync --example protocol_experiments` at commit `08d260f`. Writers sync
every 25 to 35 s and commit 8 operations of 283 bytes in between. The figure is downloaded segment bytes over floor
bytes, with real segments and the production encoder. TCP and TLS add about 0.08, and the target is 1.2.

| Option | 12 writers | 50 | 500 | Dependencies per segment at 500 |
|---|---|---|---|---|
| All heads, full locators (computed) | 1.1 | 1.8 | 9.8 | 413 |
| All heads, 3-byte locators that the receiver resolves (size model) | 0.909 | 0.941 | 1.303 | 413 |
| All heads, full locators through a stream dictionary | 0.937 | 0.945 | 1.194 | 413 |
| A merge operation after each push, with the dictionary | 0.952 | 0.949 | 0.949 | 0.5 |
| At most 16 heads, else about 5, with the dictionary | 0.938 | 0.926 | 0.923 | 5 |

**Decision.** The last row. The dictionary alone takes 9.8 to 1.19; the bound alone takes it to about 1.0.

- The starting design's short locators miss the target at 500 writers even at an optimistic 3 bytes. They also make
  a segment's meaning depend on the receiver's store: at a fork, a failed signature is either a wrong guess or a
  forgery, and verification must wait for admission. With explicit ids, verification needs no lookup but the key.
- The dictionary does nothing for the *push* of an all-heads commit, which is the first segment of its stream: 27 kB
  on the thin uplink, and 410 index lookups on every replica.
- The merge operation keeps full causality at a low byte cost, which was better than expected. It lost because it must be
  written after the pull and pushed in a second round trip, it makes a sync write operations, and a cut between the two
  brings the 410 heads back.

**What the bound gives up.** Above 16 heads, an operation does not name everything that its author had seen. Conflicts use
`supersedes`, revocations use cutoffs, and order uses depth, which naming the deepest head preserves. Honest replicas
forward in admission order, so only a withholding relay can make the difference visible.

**Wrong guesses.**

- The first version took a list of "required" dependencies for superseded versions. The tree is a function of the set and
  never needed it, so it was removed.
- The first model showed 0.0 dependencies per segment. It was a bias of the model (the writer's own push came last), but it
  exposed a real gap: a commit that raced with a sync never named the deepest head afterwards. The rule now also compares depths.
