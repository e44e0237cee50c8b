# Bug: known-A7
"""MB-15: `whereis` counts the author as a holder after it has evicted the file.

Bob's `whereis` names Alice's device, so he evicts the last copy on any device. `whereis --max-copies 1` then omits the
file, which only the relay has. The manual says that "the author may have evicted it since"; the output does not.
--control leaves out Alice's eviction.
"""

from file_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("video.mp4", os.urandom(300_000))
sync_devices(alice, bob)
if not IS_CONTROL:
    alice.run_command("evict", "video.mp4", "--trust-relay")
sync_devices(alice, bob)
print("Bob's whereis:", bob.run_command("whereis", "video.mp4").text)
print("Bob's evict:", bob.run_command("evict", "video.mp4", expected=None).text)
sync_devices(bob, alice, bob)

is_with_alice, is_with_bob = (device.get_json("whereis", "video.mp4")["files"][0]["is_here"] for device in (alice, bob))
is_author_listed = bob.get_json("whereis", "video.mp4")["files"][0].get("is_with_author", False)
single_copies = [file["path"] for file in bob.get_json("whereis", "--max-copies", "1")["files"]]
report_result(
    is_with_alice or is_with_bob or (not is_author_listed and single_copies == ["video.mp4"]),
    "a device has video.mp4, or `whereis` lists only the relay",
    f"on Alice's device: {is_with_alice}, on Bob's: {is_with_bob}; whereis: {bob.run_command('whereis').text!r}; "
    f"--max-copies 1: {single_copies}",
)
