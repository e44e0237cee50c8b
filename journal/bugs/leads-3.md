# One identical appended line hides a stale save (open)

**Found by** the reviewer of the shared causes.

**Symptom.** Bob appends a heading and five lines. Alice's stale buffer has the same heading and one line of her own. His five lines left every directory with no notice.

**Cause.** A record of the update in a save is taken as proof that the save was edited from it.

**Done.** Any save that lacks received records now gets a notice that names them, and the command that returns the received version.

**Not fixed.** The lines still leave the files. Once any program has read the update, nothing separates these:

| History | Bytes after the save |
|---|---|
| Alice opens the update, deletes five of Bob's six lines and adds one | The base, the heading, her line |
| Her editor loaded the file earlier, and she types the same heading and her line | The same |

Counting that as stale would undo every such deletion, and would duplicate rows
that she corrects heavily. Only an unread update decides it, and that proof is used.

**Test.** `saves/identical_line_hides_stale_save.py` passes. Its variant `--require-rows` is an expected failure.
