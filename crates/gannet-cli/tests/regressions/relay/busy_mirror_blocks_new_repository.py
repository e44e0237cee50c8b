# Bug: core-9
"""A healthy relay with a busy mirror refuses a new repository of over 256 operations as "catching up".

No relay has lost data or restarted. --control leaves the other repositories' traffic out.
"""

import random

from damage_driver import *

root = set_up()
mirror = Relay(root, "mirror")
relay = Relay(root, "relay", "--mirror", replace_port(mirror.url, start_delay_proxy(mirror.port, 0.1)))
writer, creator = Device(root, "writer"), Device(root, "creator")
for device in (writer, creator):
    device.run("init", device.directory, "--relay", relay.url)
time.sleep(3)
writer.run("sync", "--wait", "--timeout", 30)
# On an unlimited loopback link the first flight arrives with the request, so only the first sync is refused.
creator.run("remote", "set", f"127.0.0.1:{relay.port}", "--upload-limit", "100kB")
creator.run("apply", stdin=encode_operations(random.Random(1), 300))
daemon, is_stopping = Daemon(writer), threading.Event()


def write_operations():
    for index in range(2000):
        if is_stopping.wait(0.04):
            return
        writer.run("apply", stdin=json.dumps({"path": "log.txt", "text": str(index)}).encode())


thread = threading.Thread(target=write_operations, daemon=True)
if IS_CONTROL:
    is_stopping.set()
thread.start()
time.sleep(3)
results = []
while len(results) < 20 and all(result.returncode for result in results):
    results.append(creator.run("sync", expected=(0, 3)))
    time.sleep(1)
is_stopping.set()
thread.join()
report_result(
    "the first sync creates the repository",
    f"exit codes {[result.returncode for result in results]}; {results[0].stderr.decode().strip()[-130:]}",
    results[0].returncode == 0,
)
