"""What the users write, and what a working directory may show."""

import contextlib
import glob
import hashlib
import io
import os
import re
import sqlite3
import subprocess
import threading
import zipfile

MARKER = "GANNETCLEARTEXT"
TABLE, LAYER = f"{MARKER}-counts.csv", f"{MARKER}-nests.gpkg"
PRIVATE_SIZES = {
    "inline.bin": 900,
    "small.bin": 9_000,
    "medium.bin": 60_000,
    "large.bin": 900_000,
    "book.xlsx": 0,
}
ROW_PATTERN = re.compile(rf"(\w+-\d+),(\d+),{MARKER}")


def list_copies(directory, name):
    stem, extension = os.path.splitext(name)
    return glob.glob(f"{directory}/{stem}.conflict-*{extension}")


def open_database(path):
    return contextlib.closing(
        sqlite3.connect(
            f"file:{path}?mode=rw", uri=True, timeout=120, isolation_level=None
        )
    )


def read_rows(path):
    """Returns the (row id, revision) pairs of a shared file."""
    if path.endswith(".gpkg"):
        with open_database(path) as connection:
            return connection.execute("SELECT id, revision FROM nests").fetchall()
    with open(path) as file:
        lines = file.read().split("\n")[1:-1]
    matches = [ROW_PATTERN.fullmatch(line) for line in lines]
    return [
        (match[1], int(match[2])) if match else (f"malformed {line}", 0)
        for match, line in zip(matches, lines)
    ]


def create_workbook(rows):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("[Content_Types].xml", "<Types/>")
        cells = "".join(
            f'<row r="{index}"><c><v>{value}</v></c></row>'
            for index, value in enumerate(rows)
        )
        archive.writestr(
            "xl/worksheets/sheet1.xml",
            f"<worksheet><sheetData>{cells}</sheetData></worksheet>",
        )
    return output.getvalue()


class Workload:
    """Each user inserts and corrects her own rows of two shared files, and edits her private files."""

    def __init__(self, record):
        self.record = record
        # By shared file: the latest revision of each row.
        self.rows = {TABLE: {}, LAYER: {}}
        # By private path: the version number of each content hash, and the latest content.
        self.versions, self.contents = {}, {}
        # By (device name, path): the version number or the rows that it showed last.
        self.shown = {}
        # The only paths that may have a conflict.
        self.conflict_paths = set()
        self.lock = threading.Lock()

    def create_shared_files(self, directory):
        for rows in self.rows.values():
            rows.update({f"base-{index}": 0 for index in range(400)})
        with open(f"{directory}/{TABLE}", "w") as file:
            file.write(
                "id,revision,note\n"
                + "".join(f"{row},0,{MARKER}\n" for row in self.rows[TABLE])
            )
        options = [
            "-nln",
            "nests",
            "-nlt",
            "POINT",
            "-lco",
            "SPATIAL_INDEX=NO",
            "-oo",
            "AUTODETECT_TYPE=YES",
        ]
        subprocess.run(["ogr2ogr", LAYER, TABLE, *options], cwd=directory, check=True)

    def save_by_rename(self, device, path, content):
        temporary_path = f"{device.files}.saving"
        with open(temporary_path, "wb") as file:
            file.write(content)
        os.rename(temporary_path, f"{device.files}/{path}")

    def edit_private_file(self, device, name, rng):
        path, size = f"{device.name}-{name}", PRIVATE_SIZES[name]
        previous = self.contents.get(path)
        if name.endswith(".xlsx"):
            state = list(previous or (rng.getrandbits(60) for _ in range(3000)))
            state[rng.randrange(len(state))] = rng.getrandbits(60)
            content = create_workbook(state)
        else:
            state = bytearray(
                previous if previous and rng.random() < 0.9 else rng.randbytes(size)
            )
            offset = rng.randrange(size - 200)
            state[offset : offset + 200] = MARKER.encode() + rng.randbytes(
                200 - len(MARKER)
            )
            content = bytes(state)
        with self.lock:
            versions = self.versions.setdefault(path, {})
            version = versions[hashlib.sha256(content).digest()] = len(versions)
        self.contents[path] = state
        self.save_by_rename(device, path, content)
        self.record.add_entry("write", node=device.name, path=path, version=version)

    def edit_shared_file(self, device, name, rng, can_correct):
        with self.lock:
            own_rows = [
                row for row in self.rows[name] if row.startswith(f"{device.name}-")
            ]
            is_correction = can_correct and own_rows and rng.random() < 0.3
            row = (
                rng.choice(own_rows)
                if is_correction
                else f"{device.name}-{len(own_rows)}"
            )
            revision = self.rows[name][row] = self.rows[name].get(row, -1) + 1
        path, line = f"{device.files}/{name}", f"{row},{revision},{MARKER}\n"
        if name == LAYER:
            insertion = (
                f"INSERT INTO nests (revision, id, note) VALUES (?, ?, '{MARKER}')"
            )
            with open_database(path) as connection:
                connection.execute(
                    "UPDATE nests SET revision = ? WHERE id = ?"
                    if is_correction
                    else insertion,
                    (revision, row),
                )
        elif is_correction:
            with open(path) as file:
                text = file.read()
            self.save_by_rename(
                device, name, re.sub(rf"(?m)^{row},.*\n", line, text).encode()
            )
            # An update between the read and the rename makes this a stale save, which lacks the update's rows.
            self.shown.pop((device.name, name), None)
        else:
            with open(path, "a") as file:
                file.write(line)
        self.shown.setdefault((device.name, name), {})[row] = revision
        self.record.add_entry(
            "write", node=device.name, path=name, row=row, revision=revision
        )

    def read_private_versions(self, device):
        """Returns the version number of each private file that `device` shows."""
        shown = {}
        for path in list(self.versions):
            with (
                contextlib.suppress(FileNotFoundError),
                open(f"{device.files}/{path}", "rb") as file,
            ):
                shown[path] = self.versions[path].get(
                    hashlib.sha256(file.read()).digest(), -1
                )
                if shown[path] < 0:
                    self.record.report_violation(
                        "ValidContent", f"{device.name} shows no version of {path}"
                    )
        return shown

    def observe_directory(self, device):
        """Checks that each file is a whole version, and contains what `device` showed before."""
        self.record.add_count("observation")
        versions = self.read_private_versions(device)
        for path in list(self.versions):
            version, previous = (
                versions.get(path, -1),
                self.shown.get((device.name, path), -1),
            )
            if version < previous:
                self.record.report_violation(
                    "ForwardOnly",
                    f"{device.name} shows {path} at {version} after {previous}",
                )
            self.shown[device.name, path] = version
        for name in self.rows:
            pairs = read_rows(f"{device.files}/{name}")
            rows = dict(pairs)
            invalid = [
                pair for pair in pairs if pair[1] > self.rows[name].get(pair[0], -1)
            ]
            if invalid or len(rows) < len(pairs):
                message = f"{device.name} {name} has {len(pairs) - len(rows)} duplicate rows and the invalid rows {invalid[:5]}"
                self.record.report_violation("ValidContent", message)
            lost = [
                pair
                for pair in self.shown.get((device.name, name), {}).items()
                if rows.get(pair[0], -1) < pair[1]
            ]
            if lost:
                self.record.report_violation(
                    "ForwardOnly", f"{device.name} {name} no longer has {lost[:5]}"
                )
            self.shown[device.name, name] = rows

    def read_latest_versions(self, device):
        """Like `read_private_versions`, but counts the conflict copies of `conflict_paths` too."""
        shown = self.read_private_versions(device)
        for path in self.conflict_paths & shown.keys():
            for copy_path in list_copies(device.files, path):
                with open(copy_path, "rb") as file:
                    digest = hashlib.sha256(file.read()).digest()
                shown[path] = max(shown[path], self.versions[path].get(digest, -1))
        return shown

    def list_missing(self, device):
        """Returns the writes that the directory of `device` lacks, and its conflict copies outside `conflict_paths`."""
        shown = self.read_latest_versions(device)
        missing = [
            path
            for path, versions in self.versions.items()
            if shown.get(path) != len(versions) - 1
        ]
        for name, expected in self.rows.items():
            copies = list_copies(device.files, name)
            allows_copies = name in self.conflict_paths
            paths = [f"{device.files}/{name}", *(copies if allows_copies else [])]
            actual = {pair for path in paths for pair in read_rows(path)}
            missing += [
                (name, *pair) for pair in expected.items() if pair not in actual
            ]
            missing += [] if allows_copies else copies
        return missing
