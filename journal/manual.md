# A short manual

**Problem.** The guide was short, but the pages that it links to mixed a user's tasks with every rule that a bug fix had added. `files.md` had 4,569 words and
`open-files.md` 2,953, with paragraphs of a dozen rules. Remarks on 0.3.0 and 0.4.0 were spread over many pages.

| Option | Result |
|---|---|
| Delete the rare rules | Not done. Most are what a regression test asserts, and the only place where a reader can look that up. |
| **Keep on each page what a user does and sees, and move the rest to a page of the specification** | Chosen. The total is about the same, but a user reads less. |
| Move the load generators' pages too | Not done. They are the method of the published figures, and no user's task links to them. |

| Words | Before | After |
|---|---|---|
| The pages for users, without the command reference, the known issues, the promises and the measuring pages | 41,900 | 28,200 |
| All of `docs/*.md` | 64,700 | 52,200 |
| `docs/specification/` | 23,300 | 38,700 |

What a device of 0.4.0 does differently is now one table in `docs/compatibility.md`. Times that were measured on overloaded machines and earlier commits moved to
`bindings.md`, `gateway.md`, `merge-costs.md` and `platforms.md` here.

**Checks.** A script listed each code span and each quantity of the old pages that no new page has: only those moved figures, three names of types, and respelled commands and paths.
Every link and anchor resolves, and every option exists in the command reference. Most of the guide's commands ran on real processes, and the metrics were compared with a running relay's.
At a9bc2f69, the README's `cargo install` ran in a fresh clone, and that program ran those commands again, the README's example and `gannet demo`.
