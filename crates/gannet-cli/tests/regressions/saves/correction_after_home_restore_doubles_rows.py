# Bug: record9-2
# Variants: --relay-lacks-content --operations-only --damaged-block
"""MG-2, OF-9, HI-2: after a restore of the home, correcting a received row doubles all received rows if their content arrives late.

Bob's home is restored from before Alice's two rows, and he corrects one of them. The file is deferred, since the version that
he edited is lost. A sync brings its operation without its blocks, and then commits the file as a stale save of the earlier version.
By default that sync has `--no-content`. With `--operations-only` the remote has that setting. With `--relay-lacks-content` it is a
plain sync, and the relay's volume is offline. With `--damaged-block` the home is not restored, and the received delta's block is damaged.
`--control` lets that sync fetch the content, and damages nothing.
"""

from file_driver import *

TABLE = "id,site,count,note\n" + "".join(f"r{index},s{index * 7},{index},x\n" for index in range(400))
root = create_root()
volume = root / "volume"
volume.mkdir()
relay = Relay(root, "relay", "--volume", volume)
alice, bob = create_team(root, relay, ["alice", "bob"])


def move_volume(source, target):
    kill_process(relay.process)
    shutil.rmtree(target, ignore_errors=True)
    source.rename(target)
    relay.start_process("--volume", volume)


alice.write_file("counts.csv", TABLE)
sync_devices(alice, bob)
bob.read_file("counts.csv")
shutil.copytree(bob.home, bob.root / "backup")
alice.write_file("counts.csv", TABLE + "a1,north,928,-\na2,west,75,-\n")
sync_devices(alice, bob)
if "--damaged-block" not in sys.argv:
    shutil.rmtree(bob.home)
    shutil.copytree(bob.root / "backup", bob.home)
elif not IS_CONTROL:
    with open(max(bob.home.rglob("*.pack"), key=lambda path: path.stat().st_mtime_ns), "r+b") as pack:
        pack.seek(-20, os.SEEK_END)
        pack.write(b"damaged")

expected = bob.read_file("counts.csv").replace(b"a2,west,75,-", b"a2,west,75,checked")
bob.write_file("counts.csv", expected)
if IS_CONTROL or "--damaged-block" in sys.argv:
    bob.run_command("sync")
elif "--relay-lacks-content" in sys.argv:
    move_volume(volume, root / "unmounted")
    bob.run_command("sync", expected=(0, 3))
    move_volume(root / "unmounted", volume)
elif "--operations-only" in sys.argv:
    remote_name = bob.get_json("remote", "list")["remotes"][0]["name"]
    bob.run_command("remote", "set", remote_name, "--operations-only")
    bob.run_command("sync", expected=(0, 3))
    bob.run_command("remote", "set", remote_name, "--operations-only=false")
else:
    bob.run_command("sync", "--no-content")
sync_devices(bob, alice, bob)
actual = alice.read_file("counts.csv")
report_result(
    actual == expected and not alice.list_conflicts(),
    f"{expected[len(TABLE) :].decode().split()}, and no conflict",
    f"{actual[len(TABLE) :].decode().split()}, status {alice.get_status()}",
)
