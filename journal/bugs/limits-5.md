# limits-5: an invitation link in a file that is not searched was synced (open)

**Found by** a review of the journal, as a remainder of [known-B8](known-B8.md).

**Symptom.** A reader received an open invitation in an xz file, in a ZIP member with bzip2, and after 16 MiB of text. Each time he joined another repository as an admin.

**Cause.** A commit searched only the first 16 MiB of text, and 16 MiB of the members of ZIP and gzip files that it could decompress.

**Fix.** Text is searched to its end in overlapping windows of 1 MiB, and so are tar, SQLite and PDF files and the members of archives. bzip2, xz and Zstandard are decompressed, as files and as ZIP members, and LZMA as a ZIP member.

**Cost.** Each changed text, tar, SQLite or PDF file above 256 KiB is read once more in full, and each changed archive is decompressed in full, on one thread per file. A decompression bomb costs at most 256 MiB of output or 100 times its size, and is then committed. Memory is 16 MiB for each level of nesting, and a dictionary of up to 256 MiB. New dependencies: `bzip2` and `lzma-rust2`, both in Rust.

The time and memory of `commit`, from one run each on an overloaded machine, before [private9-8](private9-8.md) and [private9-9](private9-9.md) were fixed:

| Input | Before the fix | After it |
|---|---|---|
| 400 MB of CSV, plain | 1.7 s, 57 MB | 2.2 s, 51 MB |
| The same as gzip | 0.8 s, 67 MB | 1.5 s, 65 MB |
| The same as xz | 0.5 s, 65 MB | 13 s (7 s CPU), 70 MB |
| The same as bzip2 (52 MB) | 0.3 s, 59 MB | 42 s (33 s CPU), 66 MB |
| 16 xz files of 40 kB, zeros, 256 MiB dictionary | 0.2 s, 32 MB | 15 s, 2.3 GB |
| gzip of 944 kB, 4 million link-like lines | 4.5 s, 149 MB | 48 s, 55 MB |
| 100,000 bzip2 streams of one byte | 0.2 s | 7.9 s |
| bzip2 bomb, 4 GB of zeros | 0.1 s | 2.7 s, 49 MB |
| 12,000 mutated xz, bzip2, Zstandard and ZIP files | all committed | all committed, 1.3 s, 94 MB |

**Still open.** The independent tester of the search for secrets saved a letter with an admin link as a PDF file with a FlateDecode content stream. A reader received it, and joined as an admin. Only the raw bytes of a PDF file are searched. `members/invitation_in_compressed_pdf_stream_is_synced.py` shows it. See also [private9-2](private9-2.md).

**Still not searched,** and not attempted: images, other large binary files, compressed parts of PDF and tar files, encrypted archives, formats such as 7z, a nested ZIP file above 16 MiB, and content beyond those bounds.

**Test.** `crates/gannet-cli/tests/regressions/members/invitation_in_unsearched_file_is_synced.py`, `secret_in_large_or_compressed_file_is_committed.py` beside it, and those in `crates/gannet-workdir-rules/src/archive.rs`.
