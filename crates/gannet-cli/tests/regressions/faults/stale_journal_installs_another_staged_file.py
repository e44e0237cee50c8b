# Bug: power-13
# Requires: cc mkfs.ext4
"""Staging slots are reused although the clearing of the last install journal is not durable (BR-7, WD-7).

The last fsync of state.sqlite-wal in one checkout fails, and power fails while the next checkout stages another file.
Recovery takes that staged file for a displaced edit, puts it under the first file's name, and commits it.
With --kill, a kill before that fsync replaces its failure. With --control, that fsync succeeds.
"""

import random
import sys

from power_disk import (
    IS_CONTROL,
    Disk,
    build_fault_library,
    compare_values,
    create_team,
    driver,
    read_files,
    require_set_up,
    run_main,
    set_up,
)


def main():
    root, rng = set_up(), random.Random(1)
    disk, relay, log_path = Disk(root, "disk"), driver.Relay(root), root / "calls.log"
    author, office = driver.Device(root, "author"), driver.Device(disk.path, "office")
    create_team(relay.url, [author, office])
    prefix = ["env", f"LD_PRELOAD={build_fault_library(root)}", "FAULT_SYNC_ONLY=1"]
    for _ in range(2):
        author.write("report.odt", rng.randbytes(30_000))
        author.run("sync")
        log_path.write_text("")
        office.run("sync", prefix=[*prefix, "FAULT_PATH=state.sqlite-wal", f"FAULT_LOG={log_path}"])
    last_index = len(log_path.read_text().splitlines()) - 1
    require_set_up(last_index >= 0, "a checkout made no fsync of state.sqlite-wal")

    expected = {"report.odt": rng.randbytes(30_000), "video.mp4": rng.randbytes(20 << 20)}
    author.write("report.odt", expected["report.odt"])
    author.run("sync")
    disk.sync_file_system()
    fault = ["FAULT_PATH=state.sqlite-wal", f"FAULT_KIND={'kill' if '--kill' in sys.argv else 'eio'}", f"FAULT_INDEX={last_index}"]
    print("first sync exited", office.run("sync", prefix=[] if IS_CONTROL else [*prefix, *fault], expected=None).returncode)
    author.write("video.mp4", expected["video.mp4"])
    author.run("sync")
    office.run("sync", prefix=[*prefix, "FAULT_PATH=.gannet/staging/", "FAULT_KIND=kill", "FAULT_INDEX=0"], expected=(-9,))
    disk.lose_power(commits_journal=True)

    for device in [office, author] * 2:
        device.run("sync", expected=None)
    actual = read_files(author)
    print("author's verdict:", author.get_json("status")["verdict"])
    print(
        "office's report.odt starts with the video's bytes:", read_files(office).get("report.odt", b"")[:64] == expected["video.mp4"][:64]
    )
    compare_values("author's file sizes", *({path: len(content) for path, content in files.items()} for files in [expected, actual]))
    return actual == expected


run_main(main)
