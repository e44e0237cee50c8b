# Bug: power-11
# Requires: cc mkfs.ext4
"""An I/O error after SQLite's commit point is taken for "nothing has changed", so the update becomes a local edit (WD-8, OF-9).

A device on which nobody edits then puts the database in conflict on every device. With --control, no call fails.
"""

import sqlite3

from power_disk import IS_CONTROL, build_fault_library, compare_values, create_team, driver, read_files, require_set_up, run_main, set_up


def execute_sql(device, script):
    connection = sqlite3.connect(device.directory / "survey.db")
    connection.executescript(script)
    connection.close()
    device.run("sync")


def main():
    root = set_up()
    relay, log_path = driver.Relay(root), root / "calls.log"
    author, calibration, office = [driver.Device(root, name) for name in ["author", "calibration", "office"]]
    create_team(relay.url, [author, calibration, office])
    execute_sql(
        author,
        """CREATE TABLE nests (id INTEGER PRIMARY KEY, note);
        WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 200)
        INSERT INTO nests (note) SELECT hex(randomblob(100)) FROM numbers""",
    )
    for device in [calibration, office]:
        device.run("sync")
    execute_sql(author, "DELETE FROM nests WHERE id > 150; VACUUM")
    prefix = ["env", f"LD_PRELOAD={build_fault_library(root)}", "FAULT_PATH=survey.db"]
    calibration.run("sync", prefix=[*prefix, f"FAULT_LOG={log_path}"])
    indexes = [line.split()[0] for line in log_path.read_text().splitlines() if " truncate " in line and line.endswith(".db")]
    require_set_up(indexes, "the update did not truncate survey.db")

    result = office.run("sync", prefix=[] if IS_CONTROL else [*prefix, "FAULT_KIND=eio", f"FAULT_INDEX={indexes[0]}"], expected=None)
    print(f"sync exited {result.returncode}: {result.stderr.decode().strip()}")
    for device in [office, author] * 2:
        device.run("sync", expected=None)
    return compare_values("author's files", ["survey.db"], list(read_files(author)))


run_main(main)
