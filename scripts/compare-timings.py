"""Prints a Markdown table of two builds' results from measure-interfaces.py.

A cell is the median of the runs, with the worst in parentheses, or with --all-runs each run.
A figure is marked as a regression if its median is over 10% higher and exceeds the worst earlier run.
"""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path

REGRESSION_RATIO = 1.1
Runs = dict[tuple[str, str], dict[str, list[float]]]


def read_runs(paths: list[Path]) -> Runs:
    runs: Runs = defaultdict(lambda: defaultdict(list))
    for path in paths:
        for case, steps in json.loads(path.read_text()).items():
            for step, units in steps.items():
                for unit, value in units.items():
                    runs[case, step][unit].append(value)
    return runs


def format_number(value: float) -> str:
    return f"{float(f'{value:.3g}'):,g}"


def format_values(values: list[float], lists_all_runs: bool) -> str:
    if lists_all_runs:
        return " ".join(map(format_number, values))
    return f"{format_number(statistics.median(values))} ({format_number(max(values))})"


def format_cell(before: list[float], after: list[float], lists_all_runs: bool) -> str:
    cell = " → ".join(format_values(v, lists_all_runs) for v in (before, after) if v)
    if before and after:
        limit = max(REGRESSION_RATIO * statistics.median(before), *before)
        if statistics.median(after) > limit:
            return f"**{cell}**"
    return cell


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--before", type=Path, nargs="+", required=True)
    parser.add_argument("--after", type=Path, nargs="+", required=True)
    parser.add_argument("--all-runs", action="store_true")
    arguments = parser.parse_args()
    before, after = read_runs(arguments.before), read_runs(arguments.after)
    units = list(dict.fromkeys(unit for step in after.values() for unit in step))
    print(f"| Case | Step | {' | '.join(units)} |\n{'|---' * (len(units) + 2)}|")
    for key in after:
        cells = [
            format_cell(before[key][unit], after[key][unit], arguments.all_runs)
            for unit in units
        ]
        print(f"| {' | '.join([*key, *cells])} |")


if __name__ == "__main__":
    main()
