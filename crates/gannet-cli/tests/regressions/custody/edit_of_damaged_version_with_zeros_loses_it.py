# Bug: storage9-7
"""WD-11: edit_of_damaged_version_loses_it.py with --zeros: a damaged version with a long run of zeros gains a first line."""

import pathlib
import runpy
import sys

sys.argv.append("--zeros")
runpy.run_path(str(pathlib.Path(__file__).with_name("edit_of_damaged_version_loses_it.py")))
