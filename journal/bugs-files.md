# Bugs: working directory and content

| Bug | Found by |
|---|---|
| A conflict copy renamed to its source path adopted its own version with no operation, and the same commit deleted that version as the missing copy. The content left every directory. | The random test with real processes failed in 2 of 3 runs of 25 seeds, at least once with a lost write. Reading the commit path for causes gave this and the next two; each was then reproduced by its own test. |
| A file renamed over an equal one counted as unchanged, so a concurrent deletion of the target removed both. | The same. |
| The commit journal omitted deletions. A file put back after a kill matched its stale record, and the next update removed it. | The same. |
| An update dropped an uncommitted deletion when the version had just become a conflict copy, so the content came back. | The in-process random test, in 5% of seeds. It runs a seed in 0.4 s, against 13 s with processes. |
| The block store's fixed reserve of 256 MiB refused all content on a small disk. | A clone onto a 20 MB tmpfs. |
| One file without room in the block store failed the commit of all others. | Reading the commit path after that run. |
| On a file system without modes, every new file was committed as executable. | A clone onto exFAT. |
| A full disk during an SQLite fsync gave "disk I/O error" with no path. | `ENOSPC` at each write of a sync. |
| Recovery assumed that a rename is atomic across power loss. With half of one, it would have committed a reversal. | Reading the simulated disk's model. |
| Two devices that resolved one conflict in opposite ways each deleted one version, and so together the file. | Review, before it was committed. A resolution now writes the kept content anew. |
| A block lost before its upload made the file wait for ever on other devices, although the working file was intact. | Review. |
| The key of a second home inside the directory, such as a recovery key created there just before `init`, was committed for every member to read. | Review, then reproduced with the command. |
| If the working directory was the device's home itself, commits skipped it but an update could create files in it. | Review. |
| `evict` removed a matching `.gannetignore` from the directory, so the next commit published every file that it had excluded. | Review, then reproduced with the command. Ignore files are now always selected. |
| A scope that named a `.gannetignore` grew to its whole directory, a rule that only the daemon needs and already had. `resolve .gannetignore` therefore committed a mass deletion without confirmation, and `diff .gannetignore` listed every change. | Review, then reproduced with the command. |
| A removed remote still counted as a known copy, so `evict` could drop the only one. | Review, then reproduced with the command. |
| One flipped bit in a recorded path made that path a missing file. The intact file adopted the version, and the same commit deleted it on every device. Records and reusable content now have checksums. | Review: the bit rot tests covered the home only. Reproduced with the command. |
| A corrupt `state.sqlite` failed every command with the advice to run `verify --repair`, which did not look at it. | The same. |
| `verify` passed damaged column names and cursors that failed every sync. | 2,000 random bit flips in `state.sqlite`: none changed a file or the history, and 14 were not repaired. Now 2 are not; they change the format version, which is refused. |
| `restore` reported a deleted file as restored and did not write it, if it was unpinned. | Trying combinations of commands. |
| `resolve` kept the last committed content, and reported success, when the file's edit could not be committed. | The same. |
| `evict .` in a subdirectory evicted the whole repository. | The same. |
| Two devices that each knew the other as the only holder could both evict a file before they next met. An online check would fail in the field, and still race. Now only the first author may rely on a device, so reliance has no cycle. | Review, then reproduced with the command. |
