# storage-1: A daemon waited for the list of network interfaces before it started

**Found by** the independent tester of power loss and disk faults, as a lead, which the fixer of storage faults reproduced by blocking `getifaddrs`.

**Symptom.** Daemons logged nothing and did not start for 45 s on a loaded machine. That this was the cause there is not proven.

**Cause.** The interface monitor lists the interfaces on the calling thread, and Linux blocks that while any process holds the routing lock.

**Fix.** The monitor starts on its own thread, for which the daemon waits at most 1 s. If the list arrives later, the daemon reconnects, since an address may have appeared meanwhile.

That reconnect once fell into the window of `daemon_with_unpushed_work_spends_under_3_mb_a_day_on_an_unreachable_relay`, 6 s after the start. The daemon now logs a late list and its arrival,
and the process tests wait for that, as they did while the start itself waited.

**Tests.** `crates/gannet-cli/tests/regressions/faults/blocked_interface_list_stops_daemon.py`
