# Bug: known-A1
# Variants: --no-daemon --phone-online
"""MB-7, MB-10, MB-11: a laptop that was removed everywhere is granted a repository that is created after its removal.

Bob's laptop joins `birds`, has a repository of its own, and links his phone. Alice removes both devices, creates `nests`
and invites Bob, who joins on the phone. The phone pulls only the linked repository with the lowest id before it links the laptop.
The laptop only runs its daemon. --control leaves out the laptop's own repository.
--phone-online keeps the phone's daemon running during the removal. --no-daemon uses only `sync` and `discover`.
"""

from file_driver import *

MAX_INIT_COUNT, LINK_TIMEOUT_S = 200, 25
uses_daemons = "--no-daemon" not in sys.argv
root = create_root()
relay = Relay(root)
alice, laptop, phone = (Device(root, name) for name in ("alice", "laptop", "phone"))


def create_repository(device, name, is_acceptable_id=lambda repository_id: True):
    """Repeats `init` until the random repository id satisfies is_acceptable_id, and returns that id."""
    for _ in range(MAX_INIT_COUNT):
        repository_id = device.get_json("init", device.root / name, "--relay", relay.url)["repository_id"]
        if is_acceptable_id(repository_id):
            return repository_id
        device.run_command("-C", device.root / name, "leave", "--force")
        shutil.rmtree(device.root / name)
    raise SetUpError(f"no acceptable repository id in {MAX_INIT_COUNT} attempts")


def invite_bob(name, device):
    invitation = alice.get_json("invite", "create", name, "--name", "Bob")["invitation"]
    alice.run_command("sync", "--all")
    device.run_command("join", invitation, "--into", device.root)


create_repository(alice, "birds", lambda repository_id: repository_id >= "8")
invite_bob("birds", laptop)
if not IS_CONTROL:
    create_repository(laptop, "personal", lambda repository_id: repository_id < "8")
link = laptop.get_json("device", "link")["invitation"]
laptop.run_command("sync", "--all")
phone.run_command("join", link, "--into", phone.root)
for device in (laptop, alice):
    device.run_command("sync", "--all")
if "--phone-online" in sys.argv:
    phone.start_daemon()
    time.sleep(3)

print(alice.run_command("member", "remove", laptop.key, "--all").text)
alice.run_command("sync", "--all")
print("phone's sync after the removal:", phone.run_command("sync", "--all", expected=None).text)
create_repository(alice, "nests")
(alice.root / "nests/locations.txt").write_text("written after the removal\n")
invite_bob("nests", phone)

leaked_path, written_path = laptop.root / "nests/locations.txt", alice.root / "nests/from_laptop.txt"
if uses_daemons:
    for device in (phone, laptop):
        if not hasattr(device, "daemon"):
            device.start_daemon()
    wait_until(leaked_path.exists, LINK_TIMEOUT_S)
else:
    print("phone's sync after the join:", phone.run_command("sync", "--all", expected=None).text)
    laptop.run_command("discover", "--into", laptop.root, expected=None)
if leaked_path.exists():
    (laptop.root / "nests/from_laptop.txt").write_text("written by the removed laptop\n")
    laptop.run_command("-C", laptop.root / "nests", "sync", expected=None)
print("Alice's sync:", alice.run_command("sync", "--all").text)
is_member = laptop.key in [member["key"] for member in alice.get_json("-C", alice.root / "nests", "member", "list")["members"]]
report_result(
    not is_member and not leaked_path.exists(),
    "the removed laptop is no member of nests",
    f"is a member: {is_member}, has read locations.txt: {leaked_path.exists()}, its file reached Alice: {written_path.exists()}",
)
