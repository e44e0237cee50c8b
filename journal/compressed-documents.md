# Deltas of compressed documents

## Problem

One changed cell resent a whole `.xlsx`: 1.4 MB, or 8 minutes at 22 kbit/s. Deflate output is a bit stream, so one changed
symbol shifts every later byte, and a byte delta finds nothing. The file must be restored byte for byte, by every later release.

## Options

Inputs: a sheet of about 1.3 MB saved by openpyxl and by LibreOffice (`.xlsx` and `.ods`), and a CSV file through `gzip` and Node's zlib.
Sizes are exact. Times come from a loaded machine and give only the order of magnitude.

| Option | Result | Verdict |
|---|---|---|
| Inflate, and store corrections with `preflate-rs` 0.7.6 | Corrections are 6.8% of the file for openpyxl, 6.0% for LibreOffice's `.xlsx`, 870 bytes for `.ods`, 28 bytes for `gzip -1`, 9.2% for `gzip -9` and 6.1% for Node. 0.4 to 0.5 s to analyse, 0.2 s to restore | Its corrections have no stable format, so stored versions would depend on one version of the crate |
| Inflate, and replay zlib | Exact for openpyxl (level 6, 0.19 s). LibreOffice matches only if its 128 KiB parallel chunks are imitated | Every reader would need that encoder for ever. `libz-sys` links the system's zlib on Android |
| Undo only the Huffman coding, and patch the token stream with zstd | Below. 0.2 to 0.4 s to commit, 0.05 to 0.14 s to read | Chosen: exact for any encoder, and decoding depends on RFC 1951 and RFC 8878 alone |

LZ77 parsing resynchronizes within about one window of an edit, so the tokens after it are equal again, although their bits are not.

Size of a token delta, as a part of the file:

| File | Changed number | 30 appended rows | New text in a cell |
|---|---|---|---|
| openpyxl, 1.28 MB | 0.14% | 0.16% | 0.19% |
| openpyxl, 160 kB | 0.64% | 1.19% | 0.91% |
| openpyxl, 26 kB | 3.4% | 6.6% | 5.2% |
| LibreOffice `.xlsx`, 1.27 MB | 0.22% | 0.18% | **18.1%** |
| LibreOffice `.ods`, 1.23 MB | 0.50% | 0.18% | 0.92% |

`gzip -1` and `-9` cost 0.08% to 0.16%.

## Renumbered shared strings

A string that is new to a LibreOffice `.xlsx` renumbers all later shared strings, so most rows of the sheet's XML change: 18.1% at 1.27 MB, 16.7% at 160 kB
and 14.4% at 27 kB. Patch level 19 instead of 9 gave 15.5% for three times the time. A patch of the inflated text would be 9.1% at level 9 and 3.2% at level 19,
but needs one of the two rejected ways to restore the stream.

The *text form* takes the idea of `preflate-rs` without the dependency. A match finder of 60 lines, which is part of the format, predicts zlib's tokens at its default level,
and the form lists the exceptions. Any encoder's stream is thus restored, and LibreOffice's parallel chunks only add exceptions. Each string index becomes the distance to its
last use, which renumbering does not change, so level 9 suffices. The two steps were not measured apart.

| LibreOffice `.xlsx`, new text in the sixth row | File | Delta | Part |
|---|---|---|---|
| 450 rows with a unique string each | 26 kB | 473 | 1.8% |
| 3,000 rows with repeated strings | 131 kB | 921 | 0.70% |
| 25,000 rows with repeated strings | 1.01 MB | 4,409 | 0.44% |
| 22,000 rows with a unique string each | 1.00 MB | 4,409 | 0.44% |

Committing and reading 1 MB, which is 9 MB of text, took about 3 s together in a test build on a loaded machine. So the form is tried only if a token patch exceeds a
sixteenth of the file. A chain then keeps it, since each change of form costs a reader another pass. An encoder with another parser, such as zlib-ng, was not measured.

## The base of a renamed and edited file

It was the missing file with the same extension and the nearest size. That fails for `draft.txt` to `final.csv`, and when several similar files are renamed at once.
It is now the missing file, among the 64 nearest in size, whose first 32 KiB share the most sampled 16-byte windows with the new file's.
