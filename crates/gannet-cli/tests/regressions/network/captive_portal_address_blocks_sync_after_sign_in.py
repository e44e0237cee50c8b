# Bug: clients-2
"""NE-1, NE-5: after one sync attempt behind a captive portal that answers DNS, an HTTPS-only network never syncs.

The address of the portal stays first in `links/PIN.json`, and its sign-in page keeps accepting port 443.
--control makes no attempt before the sign-in.
"""

import http.server
import ssl

from network_driver import *

root = set_up()
relay_host = Host("relay")
uplink = Uplink(relay_host, 0.02)
relay = Relay(root, "relay", "--https", "10.9.0.2:443", address="10.9.0.2", host=relay_host)
hosts_file = root / "hosts"
hosts_file.write_text("10.9.0.2 relay.test\n")
run_shell(f"mount --bind {hosts_file} /etc/hosts; ip addr add 10.8.0.1/32 dev lo")
_, (laptop,) = create_team(root, replace_authority(relay.url, f"relay.test:{relay.port}"), ["laptop"])


class SignInHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


run_shell(f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=portal -keyout {root}/key.pem -out {root}/certificate.pem")
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(root / "certificate.pem", root / "key.pem")
hosts_file.write_text("10.8.0.1 relay.test\n")
portal = http.server.ThreadingHTTPServer(("10.8.0.1", 443), SignInHandler)
portal.socket, portal.handle_error = context.wrap_socket(portal.socket, server_side=True), lambda *_: None
threading.Thread(target=portal.serve_forever, daemon=True).start()

# Before the sign-in, every name resolves to the portal and the uplink drops all packets.
uplink.is_up = False
laptop.write_file("note.txt", b"observation\n")
if not IS_CONTROL:
    laptop.run("sync", "--timeout", "5", expected=(3,))

# After the sign-in, names resolve correctly and the uplink passes TCP port 443.
hosts_file.write_text("10.9.0.2 relay.test\n")
uplink.should_drop = lambda packet: packet[9] != 6 or 443 not in struct.unpack("!HH", packet[20:24])
uplink.is_up = True
results = [laptop.run("sync", *options, expected=None) for options in ([], [], ["--wait", "--timeout", "45"])]
print(results[-1].stderr.decode(), end="")
report_result(
    "a sync over HTTPS succeeds after the sign-in",
    f"exit statuses {[result.returncode for result in results]}",
    results[-1].returncode == 0,
)
