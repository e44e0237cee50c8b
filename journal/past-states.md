# Tags, dates and exports

## Problem

After two concurrent commits an analyst's directory had both files, and `ls --at` of each head had one. Nothing named what she saw, and a reader cannot commit.
The only way to get old files out was `restore`, which changes them for the whole team.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a tag name? | Its heads, listed in the body | The tag's own operation and its ancestors. An operation names at most 16 heads, so it need not descend from all that its author saw. |
| Who may tag? | Any member | Writers only. Analysts are often readers. A reader's tag can keep content from retention, so admins can delete tags. |
| Merged files | A writer commits them first. A reader's tag relies on the merge, and retention keeps its members and their ancestors. | Refusing a reader's tag beside a merged file, which is the usual state of a shared table. |
| Two tags of one name | The name is refused, and their ids work | The earlier one wins. A later sync would then silently change what a cited name exports. |
| A name such as `2027` or `cafe` | Refused | An order of precedence. A reader could then redirect an operation id or a date. |
| A date | Of each log, the changes before its first later one, with their ancestors | Every change dated by then, without ancestors: one wrong clock leaves gaps that look like conflicts. The largest closed set: one clock in the future hides everything after it. |
| How does an export fetch? | A sync with its own list of roots, which skips the working directory | The stored requests of `cat --at`. They are bounded in number, wait while content is deferred, and their sync commits. |

A mismatch of the digest names candidates, not proven differences: the files that a cutoff excludes, and those with concurrent versions. A digest per file would not fit in a body.

## Costs

One run of a development build on 2 cores and tmpfs, with 20,000 small files and 200 of 2.7 MB (602 MB), all local.

| Command | Seconds |
|---|---|
| `tag` | 0.23 |
| `export` | 2.7. `cp -r` of its result and `sha256sum --check` take 4.5. |
| `ls FILE --at` a tag, or a date | 0.05, against 0.02 for the current state. Both read the whole tree or log. |

An export reads each block twice, since `write_content` verifies a file before its first byte.

## Wrong guesses

- The export's list of roots never shrank, so the sync asked for complete roots forever. The previews' list had the same form, and ended only because a preview is recorded separately.
- A test rewrote a table without its received rows, and retention then kept that version. The save was a stale one, and its path was in conflict.

## Not built

- Operations that arrive during an export reach the working directory only at the next sync.
- A device whose clock was wrong from its first commit pulls that commit's ancestors into earlier dates.
- The bindings have no tags or exports.
