# private9-8: A commit of small xz files takes gigabytes of memory

**Found by** the independent tester of ignore rules and the search for secrets, as a regression from the fix of [limits-5](limits-5.md).

**How it showed** A commit of 16 xz files of 40 kB, each with a dictionary of 256 MiB, took 2.3 GB (before: 32 MB).

**Cause** Each thread of the commit filled a dictionary of its own.

**Fix** A process reads one archive with an xz, LZMA or Zstandard stream at a time. Since [storage10-2](storage10-2.md), streams with under 4 MiB of content are exempt.

**Cost** Such archives are no longer searched in parallel, also across the repositories of a daemon. One archive still takes a dictionary for each level of nesting.

**Test** `crates/gannet-cli/tests/regressions/members/memory_grows_with_number_of_xz_files.py`
