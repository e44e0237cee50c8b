# Received ignore rules live in the directory

## Problem

An update of a `.gannetignore` that may be a move waits while it would expose an untracked file. Meanwhile the received rules must count too.
Release 0.4.0 kept them in `.gannet/received-rules.json`, by directory path, and guessed at each commit where that directory had been moved or copied: by inode, by a common
prefix of the text, or by the files that went missing with it. Each guess traded a leak for an over-match. Nine bugs were open, of which three sent private files.

## Options

| Option | Verdict |
|---|---|
| Install every update at once, and write the dropped rules to a local file | Rejected by reading the scripts. A user who writes the ignore file from an older text then removes the received rules unseen, so the local file would need both versions anyway. |
| Write the paths of the exposed files instead of rules | Rejected. A renamed subdirectory, or the next log of an instrument, would be sent. |
| Postpone as before, and write the received rules to `.gannetignore.local` | Chosen. Both versions are then files in the directory, and nothing has to follow it. |

The walk and the matcher for missing paths now read the same rules, which by itself ended ignore10-4, ignore10-5 and ignore10-6. All 138 cases and controls that mention an ignore file give the same or the
expected result, with no script changed.

A section names the update that it came from, so that a later plain edit replaces it, as the manual promised. It also lists the negations that the ignore file had then: an old `!` must not override
a received rule, and a new one must.

A section is removed by a commit of the whole directory in which it alone ignores nothing. Leaving the removal to the user has one hazard less: a commit that runs while a copy has written the local
file but not yet the private one. A plain `.gannetignore` that is copied last has the same hazard, and without the removal a rule that the team dropped would skip new files for good.

## What it does not replace

`omitted.rs` and `directory_ids.rs` handle tracked files that a rule matches, whoever wrote the rule. The alternative, to ask before such a file is deleted, was not built: the scripts of
ignore10-5, files3-4 and files4-3 require that sync to succeed, and those of files2-8, files3-7 and files5-6 require that an edit follows its renamed directory. A directory's inode and creation time are the only
exact evidence for that. A marker file in each such directory would be exact too, but would litter directories that nobody is changing.

[files-20](bugs/files-20.md) stays open. Without `state.sqlite`, an edited tracked file and a private file that blocks a colleague's are the same bytes under the same rules.

## Size

Rust: 1,024 lines added and 991 removed. `ignore/retained.rs` (523 lines) and the second rule chain for pending updates are gone. The new code includes about 65 lines that migrate
`received-rules.json`, and 25 of tests. So the gain is the absence of guesses, not size.
