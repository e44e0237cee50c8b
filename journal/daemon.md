# The daemon

Targets: a saved file appears on another device within 1 s at p99; idle with 100,000 files under 1% of a
core and 100 MB; every command works beside it. Figures are from `measure_daemon_latency_and_idle_cost`,
one run each, on 4 cores of a machine whose load average was 60 to 110.

## No control socket

The usual design forwards commands to the daemon over a socket, which gives every command two code paths.
The store and the working directory already take file locks, so the daemon is just one more process. It
sees others' commits by polling the store's change counter, and settings by rereading the registry four
times a second. The one thing it cannot see, a changed selection, is a file that `pin` creates and the
daemon deletes. All polling together costs 0.13 to 0.20% of a core. The socket design was not built.

## When to commit

One debounce timer per directory was the first idea, and was dropped on paper: a video being copied
would delay every note, and a 50 ms timer would commit the video at every pause. Timers are per path, and
inotify's close-after-write tells a finished file (50 ms) from an open one (2 s). Deletions share one
1 s timer, so that `rm -r` reaches the mass deletion check as a whole. The 50 ms are most of the 80 ms median.

Events are merged into that per-path state inside the watcher's callback. A bounded channel would deadlock:
adding a watch waits for notify's thread, which would be waiting for space in the channel.

## Latency grew with the number of large files

| | Empty directory, median / p99 | 100,000 files, median / p99 |
|---|---|---|
| First version | 77 / 133 ms | 152 / 309 ms |
| Wanted content from changed paths only | 76 / 118 ms | 73 / 98 ms |
| Final commit, a busier moment | 83 / 137 ms | 87 / 138 ms |

The guess was the scan or the checkout; both were already incremental. `perf` showed SQLite index lookups
on both sides: after every operation, `update_wants` looked up all 20,000 files above 4 KiB. With 100,000
such files that alone would have approached the 1 s target.

Remembering "wants were set up to this cursor" is wrong: another process may replace the wants, or a block
may be lost. What is remembered instead is a tree whose content was *all complete*, with the block store's
loss cursor. That stays true whatever happens to the wants, and any loss invalidates it. A device with a
selection never has such a tree and still pays the full pass.

## Idle memory

| After 100,000 files passed through | Sender | Receiver |
|---|---|---|
| First version | 181 MB | 191 MB |
| `malloc_trim` every 10 s | 72 MB | 95 MB |
| Also dropping cached trees (with the change above) | 54 MB | 88 MB |
| Also `PRAGMA shrink_memory` on the block index | 49 MB | 89 MB |
| Restarted | 23 MB | 25 MB |

Most of it was glibc keeping freed arenas. The guess that SQLite's 32 MB write cache was the receiver's
remainder was wrong. The 64 MB that it still holds over a restarted daemon have not been traced, and may
exceed the target for a repository with more large files.

## Noticing a link

netwatcher reports new addresses over netlink, and the daemon then skips its backoff. In a network
namespace, from adding the address until the relay held a waiting commit: 67 ms on a first connection, and
1.06 to 1.10 s in four later rounds that had lost an open one. A link that returns upstream of the router
sends no event; the backoff's 4 s cap covers that.

## Discovery

The announcement carries the device's pin. A salted hash of it would hide the key from passive listeners,
but make every listener hash every member key per announcement; it was not built, and `docs/daemon.md` states the
leak. The host name is derived from the key, because machine names often contain a person's name.
Discovery follows `--listen`, so a daemon on loopback sends no multicast, in tests either.
