# Bug: power6-2
# Requires: cc
"""A commit that is killed after its operation is saved never stores the notice of a save that lacks a received row (OF-8, DA-1).

The row then leaves every device, and no command or `status` mentions it. The script kills the commit at each of its fsyncs in turn.
With --control, the commit is not killed.
"""

import itertools
import random

from power_disk import IS_CONTROL, build_fault_library, create_team, driver, require_set_up, run_main, set_up

ROW = b"colleague,north cliff,17\n"


def main():
    root = set_up()
    library_path = build_fault_library(root)
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    for index in itertools.count():
        stem, rng = f"survey{index}", random.Random(index)
        name = stem + ".csv"
        table = b"id,site,count\n" + "".join(f"{row},{rng.randbytes(8).hex()},{row * 7}\n" for row in range(50)).encode()
        author.write(name, table)
        author.run("sync")
        colleague.run("sync")
        colleague.write(name, table + ROW)
        colleague.run("sync")
        author.run("sync")
        # The editor deletes the file, a commit runs, and the editor then saves its stale buffer.
        (author.directory / name).unlink()
        author.run("commit")
        author.write(name, table + b"stale,beach,4\n")
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={author.root}/", "FAULT_SYNC_ONLY=1", "FAULT_KIND=kill", f"FAULT_INDEX={index}"]
        result = author.run("commit", prefix=[] if IS_CONTROL else ["env", *fault], expected=None)
        author.run("sync")
        colleague.run("sync")
        has_row = any(ROW in path.read_bytes() for path in colleague.directory.glob(stem + ".*"))
        has_notice = any(notice.get("path") == name for notice in author.get_json("status")["notices"])
        if not has_row and not has_notice:
            print(f"kill at fsync {index}: expected the colleague's row or a notice that names {name}, got neither")
            return False
        if result.returncode == 0:
            require_set_up(IS_CONTROL or index > 0, "the library killed no commit")
            return True


run_main(main)
