# Bug: clients-1
"""DA-1, DA-2, ST-9: of two repositories with one working directory path, the daemon commits only that with the greater id.

The user deletes one working directory and clones another repository to that path. --control clones to a new path.
"""

from network_driver import *

root = set_up()
relay, office, laptop = Relay(root), Device(root, "office"), Device(root, "laptop")
repositories = []
for name in ("first", "second"):
    result = office.get_json("init", office.root / name, "--relay", relay.url)
    office.run("-C", office.root / name, "member", "add", laptop.key)
    repositories.append((result["repository_id"], result["url"], office.root / name))
office.run("sync", "--all")
(_, new_url, office_directory), (_, old_url, _) = sorted(repositories)
old_directory = laptop.root / "old" if IS_CONTROL else laptop.directory
laptop.run("clone", old_url, old_directory)
shutil.rmtree(old_directory)
if laptop.run("clone", new_url, laptop.directory, expected=(0, 1)).returncode == 1:
    report_result("a commit or a refusal", "the clone was refused", True)
laptop.write_file("before-start.txt", b"first observation\n")
daemon = Daemon(laptop)
is_complete = daemon.wait_for_event("complete", 15)
laptop.write_file("after-start.txt", b"second observation\n")


def list_delivered_files():
    office.run("sync", "--all", expected=(0, 3))
    return sorted(path.name for path in office_directory.glob("*.txt"))


is_delivered = wait_until(lambda: len(list_delivered_files()) == 2, 40, 1)
report_result(
    "both saves reach the relay",
    f"delivered {list_delivered_files()}, `complete` printed: {is_complete}, verdict {laptop.get_verdict()}",
    is_delivered,
)
