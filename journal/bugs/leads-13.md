# leads-13: a text merge ignored moved lines

**Found by** the independent tester of the leads.

**Symptom.** A new line ended under another heading, a line that both moved was doubled, and a moved line survived its deletion.

**Cause.** A move was a deletion and an unrelated insertion.

**Fix.** A choice is needed for a line that is inserted beside the old or new position of a moved line, and for a line that two versions removed if one of them moved lines.
It is also needed for a line that is inserted below two removed lines, if their remover inserted two lines elsewhere: a section that was moved and edited gives those bytes. Cost: so does an unrelated removal and insertion.

**Tests.** `crates/gannet-cli/tests/regressions/merge/text_merge_ignores_moved_lines.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
