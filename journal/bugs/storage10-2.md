# storage10-2: One large xz file delays a daemon's commits in other repositories

**Found by** the independent tester of 0c47a4dc.

**How it showed** While a daemon searched an xz file with 400 MiB of content, another repository got a tiny xz file and a text file. The text file was committed after 28.8 s. c2abd181 takes at most 0.8 s. The delay is the rest of the large file's search, so it grows with that file.

**Cause** `DICTIONARY_LOCK` is process-wide, is taken whatever the dictionary's size, and is held until the whole archive is read. By the code, Zstandard and LZMA members do the same, and a commit searches all such files on one core.

**Fix** A stream takes the lock only when its output reaches 4 MiB. The used part of a dictionary grows with the output, so the bound of [private9-8](private9-8.md) stays.

**Cost** Each thread can hold 4 MiB of content and its dictionary outside the lock. A stream with 4 MiB of content or more still waits for a larger one, and so does the rest of its commit.

**Test** `crates/gannet-cli/tests/regressions/members/xz_file_delays_commits_in_other_repository.py`, and `only_stream_of_max_unlocked_bytes_takes_dictionary_lock`
