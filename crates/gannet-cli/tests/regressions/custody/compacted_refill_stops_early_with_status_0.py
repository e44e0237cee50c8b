# Bug: core-12
"""A compacted device with little free space refills a wiped relay only in part, and reports that it is done.

--control leaves enough free space for all files.
"""

from damage_driver import *

isolate_mounts()
root = set_up()
relay = Relay(root)
_, (alice,) = create_team(root, relay.url, ["alice"])
mount_tmpfs(alice.root, 200)
for index in range(20):
    alice.write(f"video-{index}.bin", os.urandom(2_000_000))
alice.run("sync")
alice.run("compact")
if not IS_CONTROL:
    fill_disk(alice.root, 18_000_000)
relay.stop()
shutil.rmtree(relay.data)
relay.start()


def count_files_not_held():
    return alice.get_json("status")["files_not_held"]


sync_code = alice.run("sync", expected=None).returncode
count_after_sync = count_files_not_held()
daemon = Daemon(alice)
is_complete = wait_until(lambda: "complete" in daemon.events, 30)
count_after_complete = count_files_not_held()
wait_until(lambda: count_files_not_held() == 0, 40)
report_result(
    "exit status 0 and `complete` only once the relay holds all 20 files",
    f"sync exited {sync_code} with {count_after_sync} not held; complete={is_complete} with {count_after_complete} "
    f"not held; {count_files_not_held()} not held after up to 40 s more",
    (sync_code != 0 or count_after_sync == 0) and (not is_complete or count_after_complete == 0),
)
