# input6-8: A file in chunks of one byte stalls each checkout

**Found by** the independent tester of inputs from other members.

**How it showed.** Five blocks described 100 MB in chunks of one byte, and each checkout read a block for each byte.

**Cause.** The reader refused only children of size 0.

**Fix.** `TreeIterator` allows 131,072 blocks plus one for each 32 KiB of content so far. Every release cuts chunks of at least 64 KiB and closes a manifest after at least 16 children, but a rebase can keep up to 65,536 blocks of any size, so a minimum chunk size would refuse honest files. A data block may also be at most twice its content plus 4 KiB, since skippable zstd frames could make one byte cost 1 MiB.

The script then failed on an idle machine, where eight threads contended for the store until the limit was reached: 16 s of CPU time in the dev profile, against less under load. A window of tiny blocks is now read by one thread, which takes 6 s.

**Tests.** `crates/gannet-cli/tests/regressions/files/one_byte_chunks_stall_checkout.py`; `short_chunks_are_readable_up_to_what_a_rebase_can_keep` and `data_block_that_is_far_longer_than_its_content_is_rejected` in gannet-content.
