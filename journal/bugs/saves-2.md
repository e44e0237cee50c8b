# A larger correction of all just-received rows keeps both forms (open)

**Found by** the developer who fixed [merge-3](merge-3.md), as what that fix leaves.

**Symptom.** Alice changes two cells of the only CSV row that Bob has just added. Both forms stay. A notice names the kept row, and the command that keeps only her save.

| History | Bytes after the save |
|---|---|
| She opens the update and corrects `31,shag,north,120` to `31,shag,south,80` | The base, then `31,shag,south,80` |
| Her editor loaded the file earlier, and she appends observation 31 | The same |

Taking it for a correction would drop a colleague's row in the second history, which is the worse outcome.

**Test.** `saves/larger_correction_duplicates_received_row.py`, an expected failure.
