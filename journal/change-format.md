# The change format and key epochs

## Problem

Wire bytes must stay under 1.2 times (payload + 100), with payloads of about 280 bytes. That leaves 176 bytes an operation for the
path, framing, encryption, signature, dependencies and transport. These choices were made by arithmetic; the totals were measured.

| Field | Obvious choice | Chosen | Saves |
|---|---|---|---|
| Nonce | 12 random bytes | Derived from log and sequence number, with GCM-SIV for forks | 12 bytes |
| Superseded version | Id (32), or locator (67) | Depth and 16 bytes of the id | 13 or 48 bytes |
| mtime | 8 bytes | Offset from the operation's time | 2 to 6 bytes |
| Root block | Id again in the ciphertext | Index into the cleartext roots | 31 bytes |
| Compression | Always | From 1 KiB, and only if shorter | A zstd call on each small operation |

The peers' history, with 54-byte paths and 40-byte contents, takes 142 bytes an operation on the wire. `catch-up.toml` takes 0.80 of its floor bytes.

## Options rejected

- **8 or 12 bytes of the id.** A writer could find two operations with one reference (2^32 or 2^48 work), and devices would then disagree
  depending on the order of arrival.
- **The AEAD tag as the version's name**, which would spare the tree from hashing. Anyone with the key can choose a GCM-SIV tag.
- **The previous operation's id as the nonce.** It is unique even across forks, but reading one inline file would hash its whole segment.
- **rustls's HPKE**, which is already a dependency. It takes no random generator, and the simulation and the load generator need the same bytes from one seed.

## Epochs

- The author of a seal counts as a holder. Otherwise a thief starts an epoch, seals it to everyone but itself, and is not seen to hold it.
- A seal by a revoked author counts as missing, so garbage seals cannot keep a member without a key once their author is removed.
- A rotation skips a member whose X25519 key has small order. Otherwise any reader could block every removal with one grant.
- The recipients of a removal's epoch come from the state after the revocation, because an earlier cutoff can also undo grants.
