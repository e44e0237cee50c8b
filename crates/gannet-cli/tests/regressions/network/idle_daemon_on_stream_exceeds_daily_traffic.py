# Bug: network-7
# Variants: --https
"""An idle daemon on TCP, or with --https on HTTPS, exchanges more than 3 MB a day with its relay. --control uses UDP.

Any window within the limit suffices, since a late keepalive on a loaded machine causes a probe. A window lasts at least
32 s and counts as 30 s, so it includes three whole keepalive intervals of each side, wherever it starts.
"""

from network_driver import *

MAX_DAILY_BYTES, WINDOW_S, MARGIN_S, TIMEOUT_S = 3_000_000, 30, 2, 150
root = set_up()
# A daemon detects no outages on 127.0.0.1.
run_shell("ip addr add 10.9.0.2/32 dev lo")
relay = Relay(root, "relay", "--https", "10.9.0.2:443", address="10.9.0.2")
_, (laptop,) = create_team(root, relay.url, ["laptop"])
laptop.environment["GANNET_TRANSPORT"] = "udp" if IS_CONTROL else "https" if "--https" in sys.argv else "tcp"
daemon = Daemon(laptop, "--no-discovery")
require(daemon.wait_for_event("complete", 60), "the daemon did not connect")
samples, lowest_daily_bytes, deadline = [], float("inf"), time.monotonic() + TIMEOUT_S
while lowest_daily_bytes >= MAX_DAILY_BYTES and time.monotonic() < deadline:
    now, byte_count = time.monotonic(), get_wire_bytes()
    for start_time, initial_bytes in samples:
        if now - start_time >= WINDOW_S + MARGIN_S:
            lowest_daily_bytes = min(lowest_daily_bytes, (byte_count - initial_bytes) * 86_400 / WINDOW_S)
    samples.append((now, byte_count))
    time.sleep(1)
report_result(f"under {MAX_DAILY_BYTES} bytes a day", f"{lowest_daily_bytes:.0f}", lowest_daily_bytes < MAX_DAILY_BYTES)
