# Bug: daemon2-9
"""known-A8: a Create that is submitted again while the first waits for a slow relay leaves a second repository there.

A recovery then joins two repositories with one name. --control submits Create once.
"""

import concurrent.futures
import signal
import time

from page_driver import *

root, relay, alice, replacement = create_devices("alice", "replacement")
recovery_home, _ = create_recovery_key(root)
alice.write_file("birds/notes.txt", b"3 nests\n")
alice.start_daemon()
alice.query_page("setup")
parameters = {"directory": alice.root / "birds", "relay_address": relay.url, "member_name": "Alice", "recovery_directory": recovery_home}
relay.process.send_signal(signal.SIGSTOP)
with concurrent.futures.ThreadPoolExecutor() as executor:
    requests = []
    for _ in range(1 if IS_CONTROL else 2):
        requests.append(executor.submit(alice.call_page, "POST", "create", **parameters))
        time.sleep(2)
    relay.process.send_signal(signal.SIGCONT)
    responses = [request.result() for request in requests]
replacement.start_daemon()
replacement.call_page(
    "POST", "recover", directory=replacement.root, relay_address=relay.url, recovery_directory=recovery_home, member_name="Alice"
)
created, recovered = ([repository["name"] for repository in device.list_repositories()] for device in (alice, replacement))
report_result(recovered == created == ["birds"], "one repository", f"created: {created}, recovered: {recovered}, responses: {responses}")
