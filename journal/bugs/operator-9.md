# A peer got the operations and never the content

- **Found by** the independent tester of the operator's tools.
- **Showed.** A courier that reached a relay and a peer at once never delivered new files, with exit status 0.
- **Cause.** The peer declined roots whose operations it lacked, and the sender stored that answer permanently.
- **Fix.** Each single sync with a peer offers the declined roots of current files again, and a daemon does so at each full scan. This works with old peers and repairs stored answers. Cost: about 70 bytes per sync for each file that the peer has not selected. A courier cannot tell current versions, and offers all again.
- **Tests.** `regressions/bundles/courier_never_delivers_declined_content.py`.
