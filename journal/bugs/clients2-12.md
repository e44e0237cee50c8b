# A bare repository did not merge when content arrived after its operation

- **Found by** the independent tester of clients.
- **Showed.** After `complete`, `cat` omitted a colleague's rows.
- **Cause.** Arriving content caused only a checkout, which a bare repository lacks.
- **Fix.** That of clients2-11.
- **Tests.** `regressions/merge/bare_daemon_does_not_merge_after_content_arrives.py`.
