# hold13-1: A killed commit beside a hold rule kept the status pending

- **Found by** `gannet-check run --scenario transfers`, in about one fleet of ten.
- **How it showed.** A commit was killed before its operation, and the file was then deleted. With any hold rule, `sync` exited with 0 and `status` said "Waiting for a sync" for good.
- **Cause.** A root that no operation names has no path, so beside a hold rule it is not offered. It still counted as not held.
- **Fix.** Such a root no longer counts while a hold rule exists. Sending it was rejected, since it may be the held video.
- **Test.** `crates/gannet-cli/tests/regressions/faults/interrupted_commit_beside_hold_is_never_safe.py`
