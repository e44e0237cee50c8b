# Bug: gateway15-1
# Variants: --small
"""A tablet's only download of a colleague's file is cut after 1,000 of 40,000,000 bytes. It then uploads a file of its own under that name.

The tablet never had the colleague's file, so both must stay. --control makes no download.
With --small, the colleague's file has 300,000 bytes, which the gateway sends at once.
"""

import base64
import http.client
import re

from file_driver import *

root = create_root()
relay = Relay(root)
office, laptop = create_team(root, relay, ["office", "laptop"])
office_content, tablet_content = os.urandom(300_000 if "--small" in sys.argv else 40_000_000), os.urandom(100_000)
office.write_file("VID_0001.mp4", office_content)
sync_devices(office, laptop)
pairing = laptop.get_json("gateway", "add", "tablet")
laptop.start_daemon("--gateway", "127.0.0.1:8080")
require_condition(wait_until(lambda: re.search("Gateway: ", laptop.log_path.read_text()), 60), "the gateway does not listen after 60 s")
credentials = base64.b64encode(f"{pairing['user']}:{pairing['password']}".encode()).decode()


def send_request(method, body=None):
    """Reads the first 1,000 bytes of the response, closes the connection, and returns the response."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", 8080, timeout=COMMAND_TIMEOUT_S)) as connection:
        connection.request(method, "/dav/work/VID_0001.mp4", body, {"Authorization": f"Basic {credentials}"})
        with connection.getresponse() as response:
            require_condition(response.status < 300, f"{method} got status {response.status}")
            response.read(1000)
            return response


if not IS_CONTROL:
    send_request("GET")
outcome = send_request("PUT", tablet_content).headers["Gannet-Outcome"]
kill_process(laptop.daemon)
sync_devices(laptop, office)
report_result(
    sorted(office.read_files().values()) == sorted([office_content, tablet_content]),
    "the office has both files",
    f"outcome {outcome}, files {office.list_files()}",
)
