# operator9-7: The relay's unit loses a volume below `/var/tmp`, and cannot use one below `/home`

**Found by** the independent tester of the operator's tools and clients.

**How it showed.** Under `gannet-relay.service`, a relay with `--volume /var/tmp/vol` acknowledged blocks that were gone after its next stop. With `--volume /home/vol` it failed with
"Permission denied", although its user owned the directory. Release 0.3.0 does the same.

**Cause.** `PrivateTmp=true` gave the relay its own `/tmp` and `/var/tmp`, which systemd deletes at each stop. `ProtectHome=true` hid `/home`.

**Fix.** The unit has neither setting, so a volume's path means what it does outside the unit. The manual names the directories that stay read-only.

**Cost.** The relay's user can access in those directories what their permissions allow. The restart at the upgrade deletes an existing private volume one last time, as every stop did.
The relay then logs that the volume is offline, and `sync` exits with status 3. After `touch DIR/gannet-volume` and a restart, devices send the blocks again.

**Test.** `crates/gannet-cli/tests/regressions/relay/relay_unit_loses_volume_in_sandbox.py` applies the two settings with `unshare`. Both volumes and the upgrade were also checked once under systemd 252.
