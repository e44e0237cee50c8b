# private9-9: A commit of a small gzip file with link-like lines takes a minute

**Found by** the independent tester of ignore rules and the search for secrets, as a regression from the fix of [limits-5](limits-5.md).

**How it showed** A commit of a gzip file of 944 kB, with 4 million link-like lines, took 48 s (before: 4.5 s).

**Cause** Each line cost the derivation of an Ed25519 key, and the search no longer ended after 16 MiB.

**Fix** The search collects the distinct seeds of a file, and then derives their keys until one is live. It keeps 250,000 links with a valid checksum and 250,000 without, which is more than 16 MiB could hold.

**Cost** A truncated or wrapped link is missed after 250,000 other distinct link-like texts in the same file. A whole link is missed only after as many whole links that have all ended.

**Test** `crates/gannet-cli/tests/regressions/members/each_link_like_line_costs_a_key_derivation.py`, which compares two CPU times
