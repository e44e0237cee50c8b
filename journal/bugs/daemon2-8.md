# Each save examined every file while content was not held

- **Found by** the independent tester of the fixes of completion and retries.
- **Showed.** With 10,000 files and one unheld file, each save cost the daemon 65 ms more.
- **Cause.** Each commit requests an evaluation, and that computed the holding status unless a relay had answered for all roots.
- **Fix.** The problems are reused while the positive count of unheld blocks and the refusals of the remotes are unchanged, for one connection and at most a minute. `complete` is never decided from them. A first attempt ignored the refusals, and so missed a full quota. Cost: the kind in a `stalled` event can be a minute old. The retry still examines every file once a minute.
- **Tests.** `regressions/daemon/save_examines_all_files_while_content_is_unheld.py`.
