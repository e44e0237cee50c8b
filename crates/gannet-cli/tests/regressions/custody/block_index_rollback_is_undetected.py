# Bug: core-5
# Variants: --delete-index
"""One flipped bit in a device's `blocks.sqlite-wal` drops committed versions, and nothing reports it.

`verify` finds 0 errors and `status` is `safe`, but the relay never gets the version. With --delete-index, the whole
index is lost instead, and a current edited file is never uploaded either. --control leaves the damage out.
"""

from damage_driver import *

root = set_up()
relay = Relay(root)
_, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
survey = os.urandom(600_000)
alice.write("survey.bin", survey)
converge([alice, bob])
wal_path = alice.home / "blocks" / "blocks.sqlite-wal"
wal_length = wal_path.stat().st_size if wal_path.exists() else 0

first_version = os.urandom(50_000)
alice.write("photo.bin", first_version)
operation_id = alice.get_json("commit")["operation_ids"][-1]
alice.write("photo.bin", os.urandom(50_000))
if "--delete-index" in sys.argv:
    alice.write("survey.bin", survey + b"an edit")
alice.run("commit")
if IS_CONTROL:
    pass
elif "--delete-index" in sys.argv:
    for path in alice.home.glob("blocks/blocks.sqlite*"):
        path.unlink()
elif wal_path.exists() and wal_path.stat().st_size > wal_length + 1000:
    flip_bit(wal_path, wal_length + 1000)

verify_code = alice.run("verify", expected=None).returncode
if verify_code != 0:
    alice.run("verify", "--repair", expected=None)
sync_codes = [alice.run("sync", expected=None).returncode for _ in range(3)]
for _ in range(2):
    bob.run("sync", expected=(0, 3))
    result = bob.run("cat", "photo.bin", "--at", operation_id, expected=(0, 3))
pending_paths = bob.get_json("status")["pending_paths"]
report_result(
    "the index is rebuilt from the intact packs, by itself or after verify reports it, and bob gets every version",
    f"verify exited {verify_code}, syncs {sync_codes}, status {get_verdict(alice)}; "
    f"bob's cat of the first version exited {result.returncode}, and he waits for {pending_paths}",
    result.stdout == first_version and not pending_paths,
)
