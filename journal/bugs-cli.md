# Bugs: command line, daemon and packaging

| Bug | Found by |
|---|---|
| A `.gannetignore` whose lines end in a bare carriage return was one rule, so its files were committed with no warning. | Running 100 re-encoded variants of five sample inputs (`apply` input, ignore file, settings, device key, relay identity). It was the only silent misread. |
| `evict` counted matching files that had never been on the device. | `field_use::a_tablet_lists_everything_and_holds_what_it_selects` |
| A key with a small-order point, and a listening address in use, gave errors with no next step. | `bad_input::a_malformed_key_is_refused`; a walk through the quick start |
| An idle daemon kept 181 to 191 MB after 100,000 files had passed through it. | `measure_daemon_latency_and_idle_cost` |
| Each saved file cost both daemons a lookup of every large file in the repository. | The same measurement, then `perf` |
| With the home inside a working directory, a job's own writes were events that would start the next job. | Reading the code while testing that layout |
| `sync` said nothing when it created a conflict, and a relay on `0.0.0.0` printed a URL that no other machine can use, with no remark. | A walk through the quick start |
| The daemon logged nothing when a remote was unreachable or refused it. | Reading its log while a link was toggled in a network namespace |
| After `remote set --url` with another pin, which is the step for a relay that lost its identity, `status` still reported everything as held by the old relay, and no command could remove that relay. | Review, then `field_use::a_replaced_relay_holds_nothing` |
| `bundle create` after `compact` left out the content of files that `ls` shows as complete, and said nothing. | Review, then `field_use::bundle_create_reports_the_files_whose_content_it_lacks` |
| `sync` left out a file that was being written, and said nothing. | Review, then `field_use::sync_warns_of_a_file_that_is_still_being_written` |
| The relays of `demo` inherited `GANNET_MIRRORS`, and would have mirrored an operator's real relay. | Review |
| A relay that refused content counted as replaced by an operations-only one, so `sync` exited with status 0 although no relay held the content. | Review, then `field_use::an_operations_only_relay_does_not_replace_one_that_refuses_content` |
| A full scan of the daemon that overlapped the start of an `rm -r` committed its first deletions, here 4 of 500, since only events were debounced. | One failure of `daemon::a_mass_deletion_waits_for_confirmation` under load |
| `verify` printed "0 errors" after a pack was deleted or truncated, even with the only copy in it, because opening the store had already dropped its blocks. It now reports every root that waits for a repair. | Review, then `files::lost_content` |
| The daemon's full scans did not count recent deletions, so the retry after a held deletion could commit it. | Review, then `daemon::full_scan_counts_recent_deletions_toward_a_mass_deletion` |
| `init --relay` and `remote add` stored a URL whose host is `0.0.0.0`, and invitations passed it on. It is now refused where it is entered, not in the parser, since homes that have one must open. | A walk through the guide |
| A `pin` after a refused `evict` was the first rule, so the device stopped fetching every other file. Now a first `pin` of files that are here restricts nothing. Restricting only after `--no-content` was simpler, but would have ended the use of `pin` after an interrupted clone. | The same |
| `ls --at` showed erased content as waiting, notices showed `(KEY)` for a device without a name, the refusal of `organization adopt` named no option, and the page required a name to join. | The same |

**A commit deferred a file that the test had closed, in tests only.** `pending_content_is_named_and_never_printed` failed once in 16 loaded runs: the second device received no operation.
A stale state on the relay was the first suspect. A probe with 24 threads on 6 loaded cores showed instead that the first device had warned "still being written", in 4 of 5,760 syncs, and never a stale answer.
A parallel test's child inherits the open file and holds it until its `exec`. `spawn_child` now waits for each `exec` before the next start; the probe then had 0 in 4,800. No assertion changed.
In a reviewer's separate probe, a child still held the file after 82 of 26,336 starts without the wait, and after 0 of 21,390 with it.
