# operator9-2: The relay's unit cannot restart on a full disk

**Found by** the independent tester of the operator's tools and clients.

**How it showed.** Root's files had filled the ext4 file system of `/var/lib/gannet-relay`. After `systemctl restart gannet-relay`, each start exited with status 1 until systemd's
start limit left the unit failed, and `url` was empty. The same relay served when it was started by hand. Release 0.3.0 does the same.

**Cause.** `ExecStart` truncates `url` at each start, the reserve of ext4 takes the freed block, and `run_relay` ends if it cannot print the URL.

**Fix.** The unit writes the URL to `url.new` and renames that, so a failed write or start keeps the previous file. A relay that cannot write its URL to stdout warns and serves.

**Cost.** The unit needs Bash, and has an idle `cat` process. If the URL changes while the disk is full, `url` is outdated until the next start with free space.

**Test.** `crates/gannet-cli/tests/regressions/relay/relay_unit_cannot_restart_on_full_disk.py` and `relay_exits_if_stdout_is_full.py`. A restart on a full disk was also checked once under systemd 252.
