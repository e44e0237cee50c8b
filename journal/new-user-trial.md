# New-user trial

Method: install the Debian package, follow `README.md` and `docs/quick-start.md` on loopback, then run every
command from shell scripts and read each message, JSON field and exit status.

The scripts covered bare repositories, `--repository`, `apply` over an uncommitted edit, `sync URL`, a push to
`serve`, a clone from a peer, a TCP proxy, a reader, a non-member with the token, removal and a new grant, the
recovery key on a writer's device, bundles, the daemon, a resumed clone, and a relay that was killed, stopped,
rolled back, wiped and moved to another port. No data was lost, and no exit status was wrong.

## Fixed

| Problem | Cause | Fix |
|---|---|---|
| After a sync was refused because the device was removed, `status` said "matches the relay" and nothing else. | A removed device is sent no operations, so its history never has the revocation. The process tests checked only the exit status of `sync`. | `sync` records the refusal per remote, and `status` shows it as that remote's claim. A successful `sync` clears it. |
| After a clone that never connected, `status` said "matches the peer, as of the last sync". | Zero operations were all counted as held. | "nothing received yet" |
| A repository joined from a bundle was named after its directory, so `--repository NAME` failed. | Only `sync` adopted the creator's name. | `bundle apply` adopts it too. |
| A non-member's `bundle apply` reported success and wrote no file. | Storing the ciphertext is valid, and nothing checked membership. | A warning names the next step. |
| A clone from a peer needed a URL that no command printed. | `serve` prints a URL with no path. | It also prints up to 20 repository URLs on stderr. |
| A sync with a peer that lacked the repository advised using a relay's token. | One hint served both kinds of remote. | The hint covers both. |
| A reader's `sync` with a local edit failed with no next step. | Hints were added only to top-level errors. | A sync's local problems get the same hints. |
| `remote add` for a moved relay left the old address, which warned at each sync. | Two addresses of one server are valid, such as a proxy's. | A note names the other remote, and the quick start shows `remote set --url`. |
| The quick start needed the lost creator's key, and left no admin afterwards. | | It names the creator and shows `member add --recovery-home`. |
| Links in the packaged manual were broken. | Only three pages were installed. | All pages and images are installed. |

## Left

- A daemon does not set or clear the removal notice in `status`; only `sync` does.
- `operations_sent` counts transmissions. After a relay was wiped and refilled by another device, a device
  reported 9 operations sent that the relay already had: the first flight does not wait for the remote's tips.
- A reader's `sync` exits with status 1 while its directory has an uncommitted edit.
- When a removed device is added again, files that it committed after the cutoff leave its directory.
  `log` marks them and `restore PATH --at OPERATION` brings them back.
- `init DIR --bare` is a usage error.
- The systemd units were installed but not started, since the machine does not run systemd.
