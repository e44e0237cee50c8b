# clients2-15: A leader's upload limit held back its followers' uploads

- **Found by** the second independent tester of the clients.
- **Showed.** With a leader limited to 2 kB/s, a follower's 300 kB were not held after 70 s.
- **Cause.** The choice of the leader ignored rate limits. The leader streams its followers' small blocks, and a relay asks no other device for the roots of a stream that keeps arriving.
- **Fix.** See [clients-25](clients-25.md): the limited device follows. The files are now held after 2 s. The cases that are open there apply to uploads too.
- **Test.** `regressions/network/leader_upload_limit_holds_back_followers_uploads.py`.
