# "Stay online for 1 s" lasted throughout the upload of a delta

- **Found by** the tester of the page, in Chromium.
- **How it showed.** The page showed "815 B of 816 B" for 71 s.
- **Cause.** A stream lists a delta with its new bytes only. The relay deducted the base that it held from that size, and reported the whole upload as skipped.
- **Fix.** The receiver takes the size from the delta's top block. A relay of 0.3.0 still reports it wrongly.
- **Test.** `crates/gannet-cli/tests/regressions/page/upload_estimate_omits_delta.py`
