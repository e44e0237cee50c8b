"""Devices add, correct and delete any rows, including received ones, and sort, restore, rename and resolve files.

Usage: shared_rows_load.py SEED csv|gpkg new|mixed|upgrade|old [ROUND_COUNT].
With $RENAME it also renames files twice. With $DISRUPT it also drops versions of conflicts,
deletes and restores files, purges earlier versions, evicts, compacts and syncs without content.
Each row has a unique tag, and each written cell a unique value. A write supersedes the value that its author's file had.
For each row that no choice or notice concerned, the checker requires every value that was not superseded, no superseded
value, and each tag once. It also requires equal rows on all devices that list no conflict, and each link on its row.
"""

import collections
import csv
import io
import pathlib
import random
import shutil
import struct
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness"))
from survey import *

# isort: split
import driver

NEW_BINARY, OLD_BINARY = driver.BINARY, os.environ["GANNET_0_4_0"]
seed, extension, mode, round_count = int(sys.argv[1]), sys.argv[2], sys.argv[3], int((sys.argv[4:] or [4])[0])
rng, paths, COLUMNS = random.Random(seed), [f"f{index:02}.{extension}" for index in range(12)], ["site", "stage", "note", "remark"]
written, superseded, exempt, logs = (collections.defaultdict(kind) for kind in (set, set, set, list))
IS_DISRUPTED = "DISRUPT" in os.environ
counts, operations = collections.Counter(), collections.defaultdict(list)


class ReleaseDevice(Device):
    def __init__(self, root, name, binary):
        self.binary, self.name = binary, name
        super().__init__(root, name)

    def run(self, *arguments, **options):
        driver.BINARY = self.binary
        return super().run(*arguments, **options)


def create_value():
    return "".join(rng.choices("abcdefghijklmnopqrstuvwxyz", k=6))


def connect_database(file):
    connection = sqlite3.connect(file, isolation_level=None)
    connection.execute("PRAGMA synchronous = OFF")
    return contextlib.closing(connection)


def read_rows(device, path):
    if extension == "csv":
        return list(csv.DictReader(io.StringIO((device.directory / path).read_text())))
    return [dict(zip(["tag", *COLUMNS], row)) for row in query_rows(device, f"SELECT tag, {', '.join(COLUMNS)} FROM nests", path)]


def list_cells(rows):
    return {(row["tag"], column, value) for row in rows for column, value in row.items() if value}


def write_rows(device, path, old_rows, rows):
    if extension == "csv":
        output = io.StringIO()
        writer = csv.DictWriter(
            output,
            list(dict.fromkeys(["tag", *COLUMNS, *(name for row in rows for name in row)])),
            lineterminator=rng.choice(["\n"] * 5 + ["\r\n"]),
        )
        writer.writeheader()
        writer.writerows(rows)
        return device.write(path, output.getvalue().encode())
    old, new = ({row["tag"]: row for row in table} for table in (old_rows, rows))
    with connect_database(device.directory / path) as connection:
        for tag in old.keys() - new.keys():
            connection.execute("DELETE FROM visits WHERE nest IN (SELECT fid FROM nests WHERE tag = ?)", [tag])
            connection.execute("DELETE FROM nests WHERE tag = ?", [tag])
        for tag, row in new.items():
            if tag not in old:
                point = b"GP\0\1" + struct.pack("<iBIdd", 4326, 1, 1, rng.random(), rng.random())
                connection.execute(
                    "INSERT INTO nests (geom, tag, site, stage, note, remark) VALUES (?, ?, ?, ?, ?, ?)", [point, *row.values()]
                )
            elif row != old[tag]:
                connection.execute(
                    "UPDATE nests SET tag = ?, site = ?, stage = ?, note = ?, remark = ? WHERE tag = ?", [*row.values(), tag]
                )
            if row != old.get(tag) and rng.random() < 0.5:
                connection.execute(
                    "INSERT INTO visits (label, nest) SELECT tag || ' ' || ?, fid FROM nests WHERE tag = ?", [create_value(), tag]
                )
        if rng.random() < 0.1:
            connection.execute("VACUUM")


def record_edit(device, path, action, old_rows, rows):
    old, new = list_cells(old_rows), list_cells(rows)
    # A restore writes a superseded value again, which the model of unique values cannot follow.
    exempt[path] |= {cell[0] for cell in (new - old) & written[path]}
    written[path] |= new - old
    superseded[path] |= old - new
    logs[path].append((device.name, action, "-", sorted(old - new), "+", sorted(new - old)))
    counts[action] += 1


def create_row():
    return {"tag": "T" + create_value(), **{column: create_value() for column in COLUMNS}}


def edit_file(device, path):
    old_rows = read_rows(device, path)
    rows = [dict(row) for row in old_rows]
    for _ in range(rng.randint(1, 3)):
        action = rng.random()
        if action < 0.45 or not rows:
            rows.insert(rng.choice([len(rows), len(rows), rng.randint(0, len(rows))]), create_row())
        elif action < 0.78:
            row = rng.choice(rows[-4:] if rng.random() < 0.4 else rows)
            row.update({column: create_value() for column in rng.sample(COLUMNS, rng.choice([1, 1, 1, 2, 3]))})
        elif action < 0.9:
            rows.remove(rng.choice(rows))
        elif action < 0.95:
            column = rng.choice(COLUMNS)
            rows.sort(key=lambda row: row[column])
        elif extension == "csv":
            rng.choice(rows)[rng.choice(["extra", "other"])] = create_value()
    write_rows(device, path, old_rows, rows)
    record_edit(device, path, "edit", old_rows, rows)


def commit_files(device):
    result = device.run("commit")
    for line in (result.stdout + result.stderr).decode().splitlines():
        for path in paths:
            if path in line and "restore" in line:
                logs[path].append((device.name, "NOTICE", line[:300]))
                counts["notice"] += 1
                exempt[path] |= {cell[0] for edit in logs[path][-3:] if edit[1] == "edit" for cell in edit[3]}


def resolve_conflict(device, conflict):
    path, arguments = conflict["path"], []
    for row in conflict["rows"]:
        arguments += ["--choose", f"{row['id']}={rng.randint(1, len(row['alternatives']))}"]
    before = [list_cells(read_rows(device, file.name)) for file in device.directory.glob(path.split(".")[0] + ".*")]
    result = device.run("resolve", path, "--merge", *arguments, expected=(0, 1, 3))
    if b"panicked" in result.stderr:  # merge3-13
        result = device.run("resolve", path)
    text = json.dumps(conflict["rows"])
    logs[path].append((device.name, "resolve", arguments, text[:900], format_output(result)[:400]))
    counts[f"resolve {result.returncode}"] += 1
    if result.returncode == 0:
        exempt[path] |= {cell[0] for cell in written[path] if cell[0] in text or cell[2] in text}
        if extension == "gpkg" and "delete" in text or "no longer have" in text:
            exempt[path] |= {cell[0] for cell in set.union(*before) - set.intersection(*before) if cell in superseded[path]}


def list_versions(device, path):
    return sorted(file.name for file in device.directory.glob(path.split(".")[0] + f"*.{extension}"))


def drop_versions(device, path):
    """Ends the conflict, or a part of it, without a merge. It exempts each row in which the visible versions differ."""
    names = list_versions(device, path)
    if len(names) < 2 or path not in names:
        return
    cells, copy = [list_cells(read_rows(device, name)) for name in names], rng.choice([name for name in names if name != path])
    exempt[path] |= {cell[0] for cell in set.union(*cells) - set.intersection(*cells)}
    action = rng.choice(["resolve", "keep", "delete copy", "rename copy", "delete file"])
    if action in ("resolve", "keep"):
        device.run("resolve", path, *(["--keep", copy] if action == "keep" else []), expected=None)
    elif action == "rename copy":
        (device.directory / copy).rename(device.directory / path)
    else:
        (device.directory / (copy if action == "delete copy" else path)).unlink()
    device.run("commit")
    logs[path].append((device.name, action, copy))
    counts[action] += 1


def disrupt_file(device, path):
    action = rng.choice(["delete and restore", "delete and restore", "purge", "evict", "compact"])
    old_rows = read_rows(device, path)
    if action == "delete and restore" and path not in [conflict["path"] for conflict in list_conflicts(device)]:
        (device.directory / path).unlink()
        device.run("commit")
        result = device.run("restore", path, expected=None)
    elif action == "purge" and device is creator:
        result = device.run("purge", path, "--keep-current", expected=None)
    elif action == "evict":
        result = device.run("evict", path, expected=None)
        device.run("pin", "*")
        sync_device(device)
        old_rows = None
    elif action == "compact":
        result = device.run("compact", expected=None)
    else:
        return
    logs[path].append((device.name, action, format_output(result)[:200]))
    counts[f"{action} {result.returncode}"] += 1
    if old_rows is not None and (not (device.directory / path).exists() or read_rows(device, path) != old_rows):
        print("WRONG", path, action, "changed the rows", *logs[path], sep="\n  ")


def sync_device(device):
    device.run("sync", expected=(0, 3))
    for path in paths:
        logs[path].append((device.name, "sync"))


root = set_up()
relay, names = Relay(root), ["alice", "bob", "carol", "dave"]
binaries = {
    "old": [OLD_BINARY] * 4,
    "upgrade": [OLD_BINARY] * 4,
    "new": [NEW_BINARY] * 4,
    "mixed": [OLD_BINARY, NEW_BINARY, NEW_BINARY, NEW_BINARY],
}[mode]
devices = [ReleaseDevice(root, name, binary) for name, binary in zip(names, binaries)]
creator, template = devices[0], root / "template.gpkg"
url = creator.get_json("init", creator.directory, "--relay", relay.url, "--member-name", "alice")["url"]
if extension == "gpkg":
    feature = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [1, 1]}, "properties": dict.fromkeys(["tag", *COLUMNS], "")}
    run_program("ogr2ogr", "-f", "GPKG", template, "/vsistdin/", "-nln", "nests", "-lco", "SPATIAL_INDEX=NO", stdin=json.dumps(feature))
    with connect_database(template) as connection:
        connection.executescript(
            "DELETE FROM nests; CREATE TABLE visits (fid INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, label TEXT, nest INTEGER REFERENCES nests (fid));"
            "INSERT INTO gpkg_contents (table_name, data_type, identifier) VALUES ('visits', 'attributes', 'visits')"
        )
for path in paths:
    if extension == "gpkg":
        shutil.copy(template, creator.directory / path)
    rows = [create_row() for _ in range(rng.choice([6, 20, 150]))]
    write_rows(creator, path, [], rows)
    written[path] |= list_cells(rows)
for device in devices[1:]:
    creator.run("member", "add", device.key, "--name", device.name)
creator.run("sync")
for device in devices[1:]:
    device.run("clone", url, device.directory)
for round_index in range(round_count):
    if mode == "upgrade" and round_index == round_count // 2:
        for device in devices:
            device.binary = NEW_BINARY
    for device in rng.sample(devices[:3], 3):
        for path in rng.sample(paths, 8):
            if (device.directory / path).exists():
                edit_file(device, path)
        commit_files(device)
        for path in rng.sample(paths, 2 if IS_DISRUPTED else 0):
            if (device.directory / path).exists():
                disrupt_file(device, path)
        operations[device.name].append({entry["path"]: entry["operation_id"] for entry in device.get_json("ls")["files"]})
        path = rng.choice(paths)
        if rng.random() < (0 if IS_DISRUPTED else 0.5):
            old_rows = read_rows(device, path)
            result = device.run("restore", path, "--at", rng.choice(operations[device.name][-3:])[path], expected=None)
            record_edit(device, path, f"restore {result.returncode}", old_rows, read_rows(device, path))
        elif os.environ.get("RENAME") and rng.random() < 0.5 and path not in [conflict["path"] for conflict in list_conflicts(device)]:
            for source, target in [(path, "moved-" + path), ("moved-" + path, path)]:
                (device.directory / source).rename(device.directory / target)
                device.run("commit")
            record_edit(device, path, "rename twice", [], [])
        for other in rng.choices(devices[:3], k=rng.choice([0, 1, 2])):
            if IS_DISRUPTED and rng.random() < 0.2:
                other.run("sync", "--no-content", expected=(0, 3))
                continue
            sync_device(other)
            for conflict in list_conflicts(other):
                if IS_DISRUPTED and rng.random() < 0.4:
                    drop_versions(other, conflict["path"])
                elif rng.random() < 0.6:
                    resolve_conflict(other, conflict)
for _ in range(3):
    for device in devices + devices:
        sync_device(device)
    for conflict in list_conflicts(devices[1]):
        resolve_conflict(devices[1], conflict)
for device in [devices[1], *devices]:
    sync_device(device)
conflicts, error_count = [{conflict["path"]: conflict for conflict in list_conflicts(device)} for device in devices], 0
for path in paths:
    merged = [device for device, listed in zip(devices, conflicts) if path not in listed]
    tables, errors = [read_rows(device, path) for device in merged], {}
    if tables:
        cells = list_cells(tables[0])
        # A row that one device deleted and another changed needs a choice, which exempts it.
        errors = {
            "lost": sorted(cell for cell in written[path] - superseded[path] - cells if cell[0] not in exempt[path]),
            "superseded": sorted(cell for cell in cells & superseded[path] if cell[0] not in exempt[path]),
            "repeated": [
                tag for tag, count in collections.Counter(row["tag"] for row in tables[0]).items() if count > 1 and tag not in exempt[path]
            ],
            "invented": sorted(cells - written[path]),
            "diverged": any(table != tables[0] for table in tables) or mode == "new" and len(merged) != 4,
            "links": extension == "gpkg"
            and [
                row
                for row in query_rows(merged[0], "SELECT label, tag FROM visits LEFT JOIN nests ON nest = nests.fid", path)
                if row[0].split()[0] != row[1]
            ],
        }
        counts["checked files"] += 1
    else:
        for device in devices:
            cells = set().union(*(list_cells(read_rows(device, name)) for name in list_versions(device, path)))
            errors[f"lost on {device.name}"] = sorted(
                cell for cell in written[path] - superseded[path] - cells if cell[0] not in exempt[path]
            )
    if any(errors.values()):
        error_count += 1
        print("WRONG", path, {name: value for name, value in errors.items() if value}, *logs[path], sep="\n  ")
print("RESULT", *sys.argv[1:], "errors:", error_count, dict(counts))
for path, conflict in conflicts[1].items():
    print(
        "UNRESOLVED",
        path,
        conflict["reason"][:250],
        "|",
        logs[path][-1:] and [entry for entry in logs[path] if entry[1] == "resolve"][-1][-1][:250],
    )
sys.exit(bool(error_count))
