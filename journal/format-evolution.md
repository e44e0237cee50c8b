# Formats that can change

## Problem

Release 0.1.0 dropped a payload with one unknown flag, and reported success. A body had no length, so a relay could not carry a new
one. After a repair of the tree index the working file stayed stale, because the tree cursor named only a prefix of the history.
No test failed when key derivations or the block nonce changed.

## Decisions

**Freeze first.** The released binary wrote the fixture, and a program linked against the released libraries printed the vectors. Where an
encoder may change, the vector pins only the decoder. Block roots are pinned for the encoder too, because a device rebuilds blocks
from working files. That vector caught the later padding of blocks, which now keeps an unpadded form for rebuilding.

| Question | Chosen | Rejected |
|---|---|---|
| Lengths for bodies | One new tag, with a kind and a length | A length on every body: it changes every operation id |
| Payload records | After the changes, up to the end, so they cost 0 bytes when absent | A new format byte with a record count: 1 byte on every operation |
| Content of known extensions | Opaque to admission; a malformed one has no effect | Checking it: two builds would admit different histories |
| Unknown change kind or format byte | Pending, like a critical record | Malformed: that is the original fault |
| Noticing an upgrade | The index keeps one position per unknown kind, up to 16, and decodes those again at each update | A list of supported kinds or a version number alone: someone must remember to raise it |
| Index generation | Hashed into the cursor's existing 16-byte digest | A new field: it needs a migration of every working directory |

The generation covers the index version, a random value from the last reset, and a sum of the skipped operation ids. A count would not
do: an upgrade can make one operation readable while another unknown one arrives.

**Refusal by the old release** needs three marks. The index version alone fails when the index is deleted: the old build would replay the
log and skip the new frames. So the log's first frame is rewritten in place. The registry's version stops commands that open no store.

## Checks

- A build patched to write one optional and one critical record synced through an unpatched relay to an unpatched device, with and without a
  tree index. The optional file appeared, and the critical operation was reported. Running the patched build on that home then wrote
  its files, with 0 operations received. `newer_formats` and `tree::unsupported` test the same without a second build.
- 0.1.0 ran 9 commands, `verify --repair` among them, on a migrated home, and `relay` with and without `--repair`. Each named the
  version and changed no file, apart from creating an empty lock file. It also refused the log without its index, and a new bundle.
- Changing the signing key derivation, the block nonce and two change kinds together failed 6 vector tests, among them the one for each.
  Changing the payload key derivation alone failed 2.

## The data of all four releases in 0.5.0

The fixtures had no file above 1 MiB that does not compress, and no test moved a relay of 0.1.0 to 0.3.0 into a bucket. Nothing was lost in these checks:

| Check | Releases | In CI |
|---|---|---|
| `bucket::releases`: each fixture's relay is uploaded, wiped, rebuilt and cloned | All | Yes |
| The same for a live program, with media, a conflict, a merged table, a purge, two compacted homes, and unpushed and uncommitted edits | All | From 0.2.0 on. `GANNET_0_1_0` adds the first, whose build would lengthen CI. |
| Three daemons and their relay are killed during limited transfers of 36 MB, with an eviction, a rename and an open database. Then all are upgraded, and every file is compared. | All, 3 seeds each | No |

`scripts/build-release.sh` could not build 0.1.0, whose package had another name.
