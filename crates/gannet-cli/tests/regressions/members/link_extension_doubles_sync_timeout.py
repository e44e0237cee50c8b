# Bug: leave10-3
"""ST-10: `sync --all --timeout 10` takes over 20 s if a linked device still lacks a repository and the relay does not answer.

`extend_links` takes the whole timeout before the sync starts its own. --control: the tablet joins with an ordinary invitation.
"""

import signal

from file_driver import *

TIMEOUT_S = 10

root = create_root()
relay = Relay(root)
laptop, tablet = Device(root, "laptop"), Device(root, "tablet")
laptop.run_command("init", laptop.root / "birds", "--relay", relay.url, "--member-name", "Bob")
link = laptop.get_json(*(("invite", "create", "birds") if IS_CONTROL else ("device", "link")))["invitation"]
laptop.run_command("sync", "--all")
tablet.run_command("join", link, "--into", tablet.root)
laptop.run_command("sync", "--all")
kill_process(relay.process)
laptop.run_command("init", laptop.root / "seals", "--relay", relay.url)
relay.start_process()
relay.process.send_signal(signal.SIGSTOP)
start_time = time.monotonic()
laptop.run_command("sync", "--all", "--timeout", TIMEOUT_S, expected=(3,))
elapsed_s = time.monotonic() - start_time
report_result(elapsed_s < 2 * TIMEOUT_S, f"the sync ends after about {TIMEOUT_S} s", f"{elapsed_s:.1f} s")
