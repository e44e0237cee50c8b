"""The driver of the area `known`, with a `mount_tmpfs` that takes a size."""

import pathlib
import sys

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1]))
from known import harness as known_harness
from known.harness import *


def mount_tmpfs(path, size_mib):
    known_harness.mount_tmpfs(path, f"size={size_mib}m")
