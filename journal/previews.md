# Previews

**Problem.** A camp's photographs take many windows. Until then colleagues cannot see which of them to request.

## Options

| Option | Result |
|---|---|
| A preview inside the operation | Rejected unbuilt: 365 previews would delay every later save, and a purge cannot erase an operation. |
| A second root, named by the operation | Rejected unbuilt: a purge by release 0.4.0 would leave the picture on the relay, and custody, compaction and bundles would each need a rule. |
| Cut the first block at the camera's thumbnail | Rejected unbuilt: edited and exported images have none. |
| An attachment that no instruction reads, in a delta that copies its whole base | Built. Release 0.4.0 reads the file and purges both, which `process/previews.rs` checks with its program. |

The cost is that a relay recognizes the shape, and so learns that the file is a photograph. Its class says the same.

## Measurement

`links::order::measure_previews`: 365 generated JPEGs, 509 MB, over 700 kbit/s and 600 ms, where the files take 97 minutes. One run.
It times the previews of the three largest files, which are scheduled last.

| Direction | Time | Bytes on the link |
|---|---|---|
| Up | 14.5 s | 1.09 MB, 0.2% |
| Down | 14.7 s | 1.02 MB |

These images are noise on a gradient, so their previews are small. A real one may take up to a 64th of its file, and at most 12 KiB.
32 real JPEGs of 66 MB, from Debian's `mate-backgrounds`, `lomiri-wallpapers-16.04` and `forensics-samples-files`, all got a preview: 125 kB together, or 0.19%.
Their commit took 2.8 CPU s, against 0.3 with release 0.4.0, in one run.

## What remains

- HEIC, raw files and videos get none.
- A JPEG without a preview that has only one block arrives whole in class 3. A test failed in a third of its runs for that reason.
