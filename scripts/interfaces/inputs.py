"""Seeded file contents, and the checks of directories against them."""

import hashlib
import os
import random
from collections.abc import Mapping
from pathlib import Path

from .harness import assert_equal

HEADER = "id,site,latitude,longitude,count,tag\n"


def generate_rows(rng: random.Random, row_count: int, first_id: int = 0) -> str:
    rows = []
    for row_id in range(first_id, first_id + row_count):
        bits = rng.getrandbits(112)
        position = f"54.{bits % 999_983:06},-4.{(bits >> 20) % 999_983:06}"
        site, count = (bits >> 40) % 900, (bits >> 52) % 99
        rows.append(f"{row_id},site-{site},{position},{count},{bits >> 64:012x}\n")
    return "".join(rows)


def generate_table(rng: random.Random, large_fraction: float) -> str:
    """Returns CSV text, which exceeds the 4 KiB of an inline file with probability `large_fraction`."""
    is_large = rng.random() < large_fraction
    row_count = rng.randrange(150, 600) if is_large else rng.randrange(3, 30)
    return HEADER + generate_rows(rng, row_count)


def format_path(index: int) -> str:
    return f"area{index // 10_000}/plot{index // 100}/observation{index}.csv"


def write_files(directory: Path, files: Mapping[str, str]) -> None:
    for parent in {os.path.dirname(path) for path in files}:
        (directory / parent).mkdir(parents=True, exist_ok=True)
    for path, text in files.items():
        with open(f"{directory}/{path}", "wb") as file:
            file.write(text.encode())


def write_random_file(rng: random.Random, path: Path, byte_count: int) -> str:
    """Returns the file's SHA-256 digest."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        for offset in range(0, byte_count, 1_000_000):
            file.write(rng.randbytes(min(1_000_000, byte_count - offset)))
        os.fsync(file)
    return hash_file(path)


def hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def read_optional_text(path: Path) -> str | None:
    try:
        return path.read_text()
    except FileNotFoundError:
        return None


def assert_files(directory: Path, expected_files: Mapping[str, str]) -> None:
    """Checks that `directory` has exactly `expected_files`, apart from `.gannet`."""
    file_count, prefix_length = 0, len(str(directory)) + 1
    for parent, subdirectories, names in os.walk(directory):
        if ".gannet" in subdirectories:
            subdirectories.remove(".gannet")
        for name in names:
            path = f"{parent}/{name}"
            with open(path, "rb", buffering=0) as file:
                text = file.read().decode()
            assert_equal(text, expected_files.get(path[prefix_length:]), path)
        file_count += len(names)
    assert_equal(file_count, len(expected_files), f"file count of {directory}")
