# content8-3: The purge of an unused reference makes `release approve --all` on 0.3.0 refuse every purge

**Found by** the independent tester of the fixes that concern content. **Open.**

**How it showed.** A writer's operation listed a root for none of its files, and an admin purged that path and another. On 0.3.0, `release approve --all` approved neither, and advised removing the admin. Nothing is lost.

**Cause.** 0.3.0 cannot approve a release of a reference that belongs to no version, and its `--all` fails as a whole.

**No fix was tried.** The refusal is in the released program, and without that release the unused reference keeps the purged content on every replica. `docs/purge.md` advises an upgrade or `--recovery-home`.

**No test remains.** It checked what 0.2.0 or 0.3.0 does in a mixed fleet, and support for those programs has ended.
