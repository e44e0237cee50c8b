"""Runs the commands of the packaged systemd units without systemd, with the settings that affect files."""

import shlex

from relay_driver import *

PACKAGING_DIRECTORY = pathlib.Path(__file__).resolve().parents[5] / "packaging"


def read_unit(name):
    """Returns the settings of the unit file `name`."""
    lines = (PACKAGING_DIRECTORY / "systemd" / name).read_text().splitlines()
    return dict(line.split("=", 1) for line in lines if "=" in line and not line.startswith("#"))


def get_start_command(unit, program_path):
    """Returns the ExecStart of `unit` for `program_path`, with the substitution of `$$` by systemd."""
    return shlex.split(unit["ExecStart"].replace("$$", "$").replace("/usr/bin/gannet", str(program_path)))


def wait_for_url(state_directory):
    """Returns the content of the relay unit's `url` file, or None if it is incomplete after 60 s."""
    path = state_directory / "url"
    return path.read_text() if wait_until(lambda: path.exists() and path.read_text().endswith("\n"), 60) else None
