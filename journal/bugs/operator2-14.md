# `--repository-quota` does not bound a mirror's operations (open)

**Found by** the independent tester of the operator's tools.

**Symptom.** A relay with a quota of 200 kB stored 2.4 MB of operations that it pulled as a mirror.

**Cause.** Only the responder of an exchange has a push budget.

**Not fixed.** The fix of [operator2-12](operator2-12.md) widened it: operations that a mirror pushes are now exempt too, which was this script's control. That fix stays, since a move that loses content is worse.
Left to try: authorizing blocks after an exchange whose operations were refused, which would need no exemption.

**Test.** `operator/mirror_exceeds_repository_quota.py` and its variant `--pushed`, expected failures.
