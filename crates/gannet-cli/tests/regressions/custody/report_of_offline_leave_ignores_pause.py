# Bug: purge9-3
"""DA-10: after "pause everything", the daemon connects to the relay for the report of an offline `leave`.

It also downloads the new operations of the repository that it has left. --control: the relay runs during the `leave`.
"""

import select

from file_driver import *

root = create_root()
relay = Relay(root)
alice, bob = create_team(root, relay, ["alice", "bob"])
alice.write_file("video.mp4", os.urandom(300_000))
sync_devices(alice, bob)
alice.run_command("init", root / "other", "--relay", relay.url)
alice.run_command("sync", "--all")
if not IS_CONTROL:
    kill_process(relay.process)
alice.run_command("leave", "--trust-relay")
shutil.rmtree(alice.directory)
kill_process(relay.process)
alice.start_daemon()
require_condition(alice.call_page("POST", "pause", is_paused="true")[0] == 200, "the page refused the pause")
kill_process(alice.daemon)

# The pause persists. These sockets take the place of the relay, and see any connection attempt of the next daemon.
with socket.create_server(("127.0.0.1", relay.port)) as tcp_socket, socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
    udp_socket.bind(("127.0.0.1", relay.port))
    alice.start_daemon()
    is_connected = bool(select.select([tcp_socket, udp_socket], [], [], 20)[0])
    require_condition(alice.daemon.poll() is None, "the daemon exited")
report_result(not is_connected, "no connection attempt within 20 s", f"is_connected: {is_connected}")
