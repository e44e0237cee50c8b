# Bug: network4-2
"""NE-1, NE-5: a daemon that resolved the relay's name behind a captive portal does not sync after the sign-in.

The network then passes only TCP port 443, and an interface gains an address, so the daemon probes every route.
--control starts the daemon while the uplink is down and the name resolves correctly.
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
if IS_CONTROL:
    hosts_file.write_text("10.9.0.2 relay.test\n")
daemon = Daemon(laptop)
require(wait_until(lambda: any("cannot reach" in line for _, line in daemon.lines), 40), "the daemon reported no outage")

# After the sign-in, names resolve correctly and the uplink passes TCP port 443.
hosts_file.write_text("10.9.0.2 relay.test\n")
uplink.should_drop = lambda packet: packet[9] != 6 or 443 not in struct.unpack("!HH", packet[20:24])
uplink.is_up = True
run_shell("ip addr add 10.9.0.3/24 dev uplink0")
is_pushed = daemon.wait_for_event("pushed", 25)
report_result("the daemon pushes within 25 s of the sign-in", is_pushed, is_pushed)
