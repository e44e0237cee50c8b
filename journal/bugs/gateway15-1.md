# gateway15-1: A cut download counted as read

- **Found by** `gannet-check`, with seed 15001.
- **How it showed.** The tablet then uploaded its own file under that name, which superseded the colleague's with no conflict.
- **Cause.** The gateway recorded a download before the first byte of its body.
- **Fix.** A whole file above 2 MiB, which is one read, is recorded before its last read.
- **Limit.** A server cannot tell whether a client has kept what it was sent. A smaller file, a cut within the buffered end, and a request for a range still count.
- **Test.** `crates/gannet-cli/tests/regressions/daemon/upload_after_cut_download_supersedes_unread_file.py`
