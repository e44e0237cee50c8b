# The command line

## Escaping by construction

File names, member names and messages come from other devices. Escaping each value where it is printed
fails at the first forgotten one, so the output layer escapes every whole line and adds color afterwards;
log lines pass through the same function. JSON needed it too: serde_json leaves C1 controls such as U+009B
and bidirectional overrides literal. Only `cat`, `export-history` and a piped `diff` write raw bytes.

A broken pipe is recorded by the stdout writer. Looking for `BrokenPipe` in the error chain would have turned
a cut socket into a silent success.

## Commands against history size

Every command was timed at 1,000 and 300,000 operations on 500 files (loaded machine, medians). Everyday
commands were flat from the start, at 4 to 25 ms. The worst gap among commands with small output was `--at`:

| At 300,000 operations | `cat PATH --at RECENT` | `log PATH` |
|---|---|---|
| Full scan for the id, then replay of all ancestors (6 and 9 ms at 1,000) | 403 ms | 468 ms |
| Search from the newest end; read only segments that change the path | 255 ms | 251 ms |
| If the operation itself wrote the file, read only its segment | 11 ms | not applicable |

The second step gained little here because each file has a version in every segment. The third covers the usual
case, an id taken from `log PATH`: an operation's own version outranks those of its ancestors.
Left: finding an old id still hashes every newer segment (101 ms for the middle of the history), and
`diff --at` over all files takes 612 ms.

## `cat` does not sync

Fetching an absent version on demand would make a read command commit the working directory and use a
metered link unasked. `cat` records the request, wakes a running daemon, and exits 3.

## Real input

The first end-to-end build, 32 cores, loaded machine, compared with `diff -r`. Time and peak RSS:

| | Commit | Push | Clone | Relay |
|---|---|---|---|---|
| 25,226 source files, 598 MB | 0.9 s, 187 MB | 0.5 s, 59 MB | 5.3 s, 136 MB | 72 MB |
| One 2 GiB file | 2.2 s, 117 MB | 1.7 s, 25 MB | 2.6 s, 179 MB | 191 MB |

A second sync moved under 400 bytes and no operation.
