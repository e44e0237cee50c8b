# Bug: power6-2
# Requires: cc
"""A stale save replaces an unread update and is then renamed. Its commit is killed, and the update must stay (OF-8).

The script kills the commit at each of its fsyncs in turn. With --control, the commit is not killed.
"""

import itertools
import random

from power_disk import IS_CONTROL, build_fault_library, create_team, driver, require_set_up, run_main, set_up

ROW = b"colleague,north cliff\n"


def main():
    root = set_up()
    library_path = build_fault_library(root)
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    for index in itertools.count():
        name, rng = f"survey{index}.csv", random.Random(index)
        table = b"id,site\n" + "".join(f"{row},{rng.randbytes(8).hex()}\n" for row in range(50)).encode()
        author.write(name, table)
        author.run("sync")
        colleague.run("sync")
        colleague.write(name, table + ROW)
        colleague.run("sync")
        author.run("sync")
        author.write("new-" + name, table + b"stale,beach\n")
        (author.directory / name).unlink()
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={author.root}/", "FAULT_SYNC_ONLY=1", "FAULT_KIND=kill", f"FAULT_INDEX={index}"]
        result = author.run("commit", prefix=[] if IS_CONTROL else ["env", *fault], expected=None)
        author.run("sync")
        colleague.run("sync")
        if not any(ROW in path.read_bytes() for path in colleague.directory.glob(f"*survey{index}.*")):
            print(f"kill at fsync {index}: expected the colleague's row of {name} in a file, got it in none")
            return False
        if result.returncode == 0:
            require_set_up(IS_CONTROL or index > 0, "the library killed no commit")
            return True


run_main(main)
