# files8-1: A clone from an older URL puts the closed HTTPS port in its invitations

- **Found by** the eighth independent tester of working files.
- **How it showed.** `join` failed on a network that passes only HTTPS. A regression of [network7-1](network7-1.md).
- **Cause.** `restore_https_port` prefers the URL's port to an announced one, and a link names only the first port.
- **Open.** A URL has no date. "The relay moved from A to B, B was announced, and the URL is old" and "B was announced, the relay moved to A, and the URL is new" give the clone the same URL and history, so each fixed order fails one of this bug and network7-1. A fix must probe the ports or put all of them in a link; neither was tried. `remote set --url` corrects the port.
- **Test.** `crates/gannet-cli/tests/regressions/members/clone_from_older_url_invites_with_closed_https_port.py`, expected to fail
