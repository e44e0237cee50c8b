# storage9-6: A package upgrade restarts user daemons against `policy-rc.d`

**Found by** the independent tester of 84f32375.

**How it showed** With a `policy-rc.d` that exits 101, postinst leaves the system units alone but runs `systemctl --user try-restart gannet.service` for each user. Shown with a mock `systemctl`.

**Cause** That loop calls `systemctl` directly, and only `deb-systemd-invoke` consults the policy.

**Fix** postinst asks `policy-rc.d` about `gannet.service` before that loop. For status 101 it prints the command that each user must run.

**Test** `crates/gannet-cli/tests/regressions/upgrades/package_upgrade_ignores_restart_policy.py`
