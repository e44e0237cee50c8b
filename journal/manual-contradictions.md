# Twelve contradictions in the manual of 0.3.0

The list of promises named them. In each, the product's behavior was safe and one text misdescribed it, except where a bug is named.

| Topic | Settled |
|---|---|
| What custody protects | `docs/custody.md` names the exceptions: releases, and an edit of a compacted file. |
| A relay's word and deletion | An acknowledgement lets a device drop blocks that custody does not require. The explanation of P7 and the threat model say so; P7 itself is unchanged. |
| How long a false "held" lasts | A sync finds the losses that the relay knows of. `docs/status.md` names the others. |
| `restore` without `--at` | It brings back committed deletions too. The option's help was wrong. |
| Who removes the creator | The quick start names the organization's key. |
| Backing up a store | The rule for unused stores is for a device's home. |
| Restoring a relay | In the product (operator-1): a restored relay indexes its packs by itself, and needs no `--repair`. |
| Old devices | From 0.2.0 on. |
| Quota and revocations | The protocol page points to the relay's limit of 1 GiB per key. |
| Silence on UDP | 20 s is the sync's timeout, and 60 s the transport's. |
| What uses the network | `docs/library.md` lists the calls. |
| Modification times | `docs/files.md` names the daemon's exception. |
