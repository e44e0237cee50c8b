# `--repository-quota` does not bound a mirror's operations (open)

**Found by** the independent tester of the operator's tools.

**Symptom.** A relay with a quota of 200 kB stored 2.4 MB of operations that it pulled as a mirror.

**Cause.** Only the responder of an exchange has a push budget.

**Not fixed.** The fix of [operator2-12](operator2-12.md) widened it: operations that a mirror pushes are now exempt too, which was this script's control. That fix stays, since a move that loses content is worse.
Since [operator2-11](operator2-11.md), blocks follow a refused exchange. The exemption still stays: without it, the old relay's members would miss the announcement, and the move's pending count would never reach 0.
A budget for an initiator's pull was designed and not built. A pusher states its revocations in `Open`, but a puller learns of one only after the operations before it. A mirror that stopped pulling at its quota would therefore go on serving a removed member, which is worse than the excess.

**Test.** `relay/mirror_exceeds_repository_quota.py` and its variant `--pushed`, expected failures.
