"""Seeded file contents and edits, and the check of a directory against them."""

import itertools
import os
import random
import sqlite3
from contextlib import closing
from pathlib import Path

# A path and its new content, or None for a deletion.
Change = tuple[str, bytes | None]

CSV_HEADER = b"id,site,latitude,longitude,count,tag\n"
CSV_ROW_BYTES = 52
DATABASE_ROW_BYTES = 86
JPEG_HEADER = b"\xff\xd8\xff\xe0\x00\x10JFIF\x00\x01\x01\x00\x00\x01\x00\x01\x00\x00"
MP4_HEADER = b"\x00\x00\x00\x18ftypmp42\x00\x00\x00\x00mp42isom"
METADATA_NAMES = {".gannet", ".git", ".stfolder"}


class Repository:
    """The expected files of one repository. Each method updates them and returns its changes."""

    def __init__(self, seed: str) -> None:
        self.random = random.Random(seed)
        self.files: dict[str, bytes] = {}
        self.observation_paths: list[str] = []
        self.path_numbers = itertools.count()
        self.row_ids = itertools.count()

    def put_file(self, path: str, content: bytes) -> Change:
        self.files[path] = content
        return path, content

    def generate_row(self) -> str:
        draw = self.random
        return (
            f"{next(self.row_ids)},site-{draw.randrange(900)},{draw.uniform(54, 56):.6f},"
            f"{draw.uniform(-5, -3):.6f},{draw.randrange(99)},{draw.getrandbits(48):012x}\n"
        )

    def generate_rows(self, row_count: int) -> bytes:
        return "".join(self.generate_row() for _ in range(row_count)).encode()

    def add_observation(self, content: bytes | None = None) -> Change:
        """Adds a CSV file. A generated one has 3 to 30 rows, or 150 to 600 in a tenth of the files."""
        number = next(self.path_numbers)
        path = f"area{number // 10_000}/plot{number // 100}/observation{number}.csv"
        self.observation_paths.append(path)
        if content is None:
            row_range = (150, 600) if self.random.random() < 0.1 else (3, 30)
            content = CSV_HEADER + self.generate_rows(self.random.randint(*row_range))
        return self.put_file(path, content)

    def append_rows(self, path: str, row_count: int) -> Change:
        return self.put_file(path, self.files[path] + self.generate_rows(row_count))

    def edit_observations(self, file_count: int) -> list[Change]:
        """Changes `file_count` distinct files: a fifth are new and small, and the rest get two rows."""
        new_count = file_count // 5
        paths = self.random.sample(self.observation_paths, file_count - new_count)
        return [self.append_rows(path, 2) for path in paths] + [
            self.add_observation(CSV_HEADER + self.generate_rows(5))
            for _ in range(new_count)
        ]

    def generate_history(self, operation_count: int) -> list[Change]:
        """Of the operations, 40% add a file, 45% append, 5% delete and 10% are halves of renames."""
        changes: list[Change] = []
        paths = self.observation_paths
        while len(changes) < operation_count:
            draw, index = (
                self.random.uniform(0, 0.95),
                self.random.randrange(len(paths)),
            )
            if draw < 0.4:
                changes.append(self.add_observation())
            elif draw < 0.85:
                changes.append(self.append_rows(paths[index], 2))
            else:
                paths[index], paths[-1] = paths[-1], paths[index]
                path = paths.pop()
                content = self.files.pop(path)
                if draw >= 0.9:
                    changes.append(self.add_observation(content))
                changes.append((path, None))
        return changes

    def generate_path_updates(self, operation_count: int) -> list[Change]:
        """Each operation puts 40 random bytes at one of 100,000 paths, drawn with Zipf exponent 1."""
        numbers = self.random.sample(range(100_000), 100_000)
        weights = [1 / rank for rank in range(1, 100_001)]
        return [
            self.put_file(
                f"site-{number // 1000}/transect-{number // 50 % 20}/{number}.txt",
                self.random.randbytes(20).hex().encode(),
            )
            for number in self.random.choices(numbers, weights, k=operation_count)
        ]

    def add_table(self, path: str, byte_count: int) -> Change:
        rows = self.generate_rows(byte_count // CSV_ROW_BYTES)
        return self.put_file(path, CSV_HEADER + rows)

    def change_rows(self, path: str, row_count: int) -> Change:
        """Gives `row_count` rows a new last cell."""
        rows = self.files[path].splitlines(keepends=True)
        for index in self.random.sample(range(1, len(rows)), row_count):
            tag = self.random.randbytes(6).hex().encode()
            rows[index] = rows[index].rpartition(b",")[0] + b"," + tag + b"\n"
        return self.put_file(path, b"".join(rows))

    def add_database(self, path: str, byte_count: int) -> Change:
        with closing(sqlite3.connect(":memory:")) as database:
            database.executescript(
                "CREATE TABLE points (id INTEGER PRIMARY KEY, site TEXT, latitude REAL,"
                " longitude REAL, count INTEGER, tag TEXT);"
                "CREATE INDEX points_by_site ON points (site, count)"
            )
            self.files[path] = database.serialize()
        return self.insert_rows(path, byte_count // DATABASE_ROW_BYTES)

    def insert_rows(self, path: str, row_count: int) -> Change:
        rows = [self.generate_row().strip().split(",") for _ in range(row_count)]
        with closing(open_database(self.files[path])) as database:
            database.executemany("INSERT INTO points VALUES (?, ?, ?, ?, ?, ?)", rows)
            database.commit()
            return self.put_file(path, database.serialize())

    def add_media(self, extension: str, header: bytes, byte_count: int) -> Change:
        """Adds a file of random bytes after `header`."""
        number = next(self.path_numbers)
        chunks = [
            self.random.randbytes(min(1 << 24, byte_count - offset))
            for offset in range(len(header), byte_count, 1 << 24)
        ]
        path = f"media/day{number // 100}/{number}.{extension}"
        return self.put_file(path, b"".join([header, *chunks]))

    def add_photograph(self, byte_count: int) -> Change:
        return self.add_media("jpg", JPEG_HEADER, byte_count)

    def add_video(self, byte_count: int) -> Change:
        return self.add_media("mp4", MP4_HEADER, byte_count)

    def check_directory(self, directory: Path) -> None:
        """Raises unless `directory` has exactly the expected files. Databases are compared by row."""
        paths: set[str] = set()
        for parent, directory_names, file_names in os.walk(directory):
            directory_names[:] = set(directory_names) - METADATA_NAMES
            prefix = Path(parent).relative_to(directory)
            paths.update(str(prefix / name) for name in file_names)
        if differing_paths := sorted(paths ^ self.files.keys()):
            raise ValueError(
                f"{directory} lacks or has in excess {differing_paths[:5]}"
            )
        for path, expected in self.files.items():
            actual = read_without_access_time(directory / path)
            if actual != expected and not (
                path.endswith(".sqlite") and list_rows(actual) == list_rows(expected)
            ):
                raise ValueError(
                    f"{directory / path} differs from the expected content"
                )


def read_without_access_time(path: Path) -> bytes:
    """Gannet tracks which updates a program has read, and a check must not change that."""
    with open(os.open(path, os.O_RDONLY | os.O_NOATIME), "rb") as file:
        return file.read()


def open_database(content: bytes) -> sqlite3.Connection:
    database = sqlite3.connect(":memory:")
    database.deserialize(content)
    return database


def list_rows(content: bytes) -> list[object]:
    """Returns the result of the integrity check, followed by the rows."""
    with closing(open_database(content)) as database:
        return [
            *database.execute("PRAGMA integrity_check"),
            *database.execute("SELECT * FROM points ORDER BY id"),
        ]


def write_changes(directory: Path, changes: list[Change]) -> None:
    for path, content in dict(changes).items():
        if content is None:
            (directory / path).unlink(missing_ok=True)
        else:
            (directory / path).parent.mkdir(parents=True, exist_ok=True)
            (directory / path).write_bytes(content)
