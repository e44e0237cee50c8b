"""`driver`, with SQLite and CPU times."""

import pathlib
import resource
import sqlite3
import sys

from driver import *


def create_pair():
    """Returns the temporary root and two member devices of one repository on a running relay."""
    root = set_up()
    return root, *create_team(root, Relay(root).url, ["alice", "bob"])[1]


def sync_devices(*devices):
    for device in devices:
        device.run("sync", expected=None)


def execute_script(path, sql):
    connection = sqlite3.connect(path, isolation_level=None)
    connection.executescript(sql)
    connection.close()


def query_rows(path, sql):
    """Returns the rows of `sql`, or the text of SQLite's error."""
    connection = sqlite3.connect(path)
    try:
        return connection.execute(sql).fetchall()
    except sqlite3.DatabaseError as error:
        return str(error)
    finally:
        connection.close()


def measure_cpu_seconds(device, *arguments):
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    device.run(*arguments)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def report_result(expected, actual, is_correct):
    print(f"expected: {expected}\ngot:      {actual}")
    sys.exit(0 if is_correct else 1)
