# Bug: saves9-6
# Requires: cc
"""DA-1: a checkout that is killed while it merges two notices of deletions loses the earlier one, so the advised command omits those files.

Each round receives 12 more deletions, and is killed at the next write of state.sqlite. With --control, no sync is killed.
"""

import itertools

from power_disk import IS_CONTROL, build_fault_library, compare_values, create_team, driver, run_main, set_up


def main():
    root = set_up()
    library_path = build_fault_library(root)
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    for fault_index in itertools.count():
        paths = [f"plot{fault_index}-{index}.txt" for index in range(12)]
        for path in paths:
            author.write(path, path.encode())
        author.run("sync")
        colleague.run("sync")
        for path in paths:
            (author.directory / path).unlink()
        author.run("sync", "--allow-mass-deletion")
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={colleague.directory}/.gannet/state", "FAULT_KIND=kill"]
        prefix = [] if IS_CONTROL else ["env", *fault, f"FAULT_INDEX={fault_index}"]
        result = colleague.run("sync", prefix=prefix, expected=(0, -9))
        colleague.run("sync")
        actual = sum(notice.get("file_count", 0) for notice in colleague.get_json("status")["notices"])
        expected = len(paths) * (fault_index + 1)
        if actual != expected or (fault_index > 0 and result.returncode == 0):
            return compare_values(f"deleted files in the notice after fault_index {fault_index}", expected, actual)


run_main(main)
