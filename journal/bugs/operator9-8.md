# operator9-8: An upgrade or removal of the package leaves its units running

**Found by** the independent tester of the operator's tools and clients.

**How it showed.** After `dpkg -i` of 0.4.0 over 0.3.0 and one `gannet status`, `gannet@alice` stayed active and committed nothing. `dpkg -r` left the relay and the daemons running, and their links dangling.

**Cause.** The package's only maintainer script created the relay's user.

**Fix.** `postinst` reloads systemd and, at an upgrade, restarts the system and user units that are running. It starts no stopped unit. `prerm` stops them at a removal.
`postrm` deletes the links below `/etc/systemd` at a purge; until then they stay for a reinstallation, as in other Debian packages. Links in users' homes are left alone.

**Cost.** The restart migrates homes and the relay's directory, so a backup for a downgrade must precede the upgrade. A daemon that was started by hand must still be restarted by hand.

**Test.** `crates/gannet-cli/tests/regressions/upgrades/package_upgrade_leaves_units_running.py` runs the scripts against a mock `systemctl`.
An upgrade from 0.3.0, a removal and a purge were also checked once under systemd 252, with all three units running and a further user unit stopped.
