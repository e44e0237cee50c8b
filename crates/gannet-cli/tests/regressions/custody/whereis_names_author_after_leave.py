# Bug: known-A7
"""MB-15: `whereis` counts the author as a holder after its `leave` has deleted the blocks and its user the files.

`whereis --max-copies 1` then omits a file that only the relay has. With --control the author evicts the file instead.
"""

from file_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("video.mp4", os.urandom(300_000))
sync_devices(alice, bob)
bob.run_command("evict", "video.mp4")
if IS_CONTROL:
    alice.run_command("evict", "video.mp4", "--trust-relay")
else:
    print("Alice's leave:", alice.run_command("leave", "--trust-relay").text)
    shutil.rmtree(alice.directory)
alice.run_command("sync", "--all", expected=None)
sync_devices(bob)
single_copies = [file["path"] for file in bob.get_json("whereis", "--max-copies", "1")["files"]]
report_result(
    single_copies == ["video.mp4"], "--max-copies 1 lists video.mp4", f"{single_copies}; whereis: {bob.run_command('whereis').text!r}"
)
