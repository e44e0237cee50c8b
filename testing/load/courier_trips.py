"""Load: a courier is the only link between a camp and the relay, while both sides edit, rename and delete files.

Checker: after each round trip, both directories equal the model, and the camp's verdict is never safe.
Usage: courier_trips.py SEED courier-dials|camp-dials
"""

import gzip
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from network_driver import *

generator, does_courier_dial = random.Random(int(sys.argv[1])), sys.argv[2] == "courier-dials"
root = set_up()
relay = Relay(root)
url, (office, camp) = create_team(root, relay.url, ["office", "camp"])
courier, repository_id = Device(root, "courier"), urllib.parse.urlsplit(url).path[1:]
camp.run("courier", "add", courier.key)
camp.run("sync")
camp.run("remote", "remove", get_remote_name(camp))
courier.run("clone", "--bare", url)
model, violation_count = {}, 0


def edit_files(device):
    for _ in range(generator.randint(1, 5)):
        path = f"{device.name}{generator.randrange(4)}.{generator.choice(['bin', 'gz'])}"
        old_content, action = model.get(path), generator.choice(["new", "append", "append", "rename", "delete"])
        if old_content and action in ("rename", "delete"):
            (device.directory / path).unlink()
            del model[path]
            path = f"{device.name}-renamed{generator.getrandbits(20)}.bin"
            if action == "delete":
                continue
            content = old_content
        else:
            decode, encode = (gzip.decompress, gzip.compress) if path.endswith("gz") else (bytes, bytes)
            prefix = decode(old_content) if old_content and action == "append" else b""
            size = generator.choice([50, 6000] if prefix else [50, 20_000, 700_000])
            content = encode(prefix + generator.randbytes(size).hex().encode())
        model[path] = content
        device.write_file(path, content)
        device.run("commit")
    device.run("commit")


def visit_camp():
    server, client = (camp, courier) if does_courier_dial else (courier, camp)
    process = server.spawn("serve", "--listen", "127.0.0.1:0", stdout=subprocess.PIPE, text=True)
    result = client.run("--repository", repository_id, "sync", process.stdout.readline().strip(), expected=None)
    kill_process(process)
    camp.run("sync", expected=None)
    return result


for round_index in range(12):
    edit_files(office)
    edit_files(camp)
    if generator.random() < 0.3:
        temporary_member = Device(root, f"member{round_index}")
        office.run("member", "add", temporary_member.key)
        office.run("member", "remove", temporary_member.key)
    results = [
        office.run("sync", expected=None),
        courier.run("sync", "--all", expected=None),
        visit_camp(),
        courier.run("sync", "--all", expected=None),
        office.run("sync", expected=None),
    ]
    expected_tree = {path: hashlib.sha256(content).hexdigest() for path, content in model.items()}
    differences = {
        device.name: sorted({path for path, _ in device.get_tree().items() ^ expected_tree.items()}) for device in (office, camp)
    }
    if any(differences.values()) or any(result.returncode for result in results) or camp.get_verdict()[0] == "safe":
        violation_count += 1
        print(round_index, differences, [(result.returncode, result.stderr[:100]) for result in results])
print(sys.argv[1:], "violations:", violation_count)
sys.exit(bool(violation_count))
