# Bug: power6-1
# Variants: --text --renamed --history
# Requires: strace
"""One system call fails while a commit looks for the base of a stale save. The colleague's update must stay (OF-8, WD-12).

The script fails each such call in turn. By default it is a `statx` of the link to an unread binary update, which a save by rename replaced.
With --text, it is a read of a saved CSV file whose update was read. With --renamed, the update is unread, and the saved CSV file has a new name.
With --history, two consecutive reads of the history fail in the case of --text, which the store reports as damage.
With --control, no call fails.
"""

import itertools
import random
import sys

from power_disk import IS_CONTROL, create_team, driver, require_set_up, run_main, set_up

IS_RENAMED = "--renamed" in sys.argv
IS_HISTORY = "--history" in sys.argv
IS_TEXT = IS_RENAMED or IS_HISTORY or "--text" in sys.argv


def create_versions(index):
    """Returns the first version, the colleague's update, and the save of an editor that had loaded the first."""
    rng = random.Random(index)
    if not IS_TEXT:
        return [rng.randbytes(length) for length in (6000, 6100, 6200)]
    table = b"id,site\n" + "".join(f"{row},{rng.randbytes(8).hex()}\n" for row in range(50)).encode()
    return table, table + b"colleague,north cliff\n", table.replace(b"\n7,", b"\n7,corrected ")


def main():
    root = set_up()
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])
    log_path = root / "calls"
    for index in itertools.count():
        name, (first, update, save) = f"survey{index}." + ("csv" if IS_TEXT else "bin"), create_versions(index)
        author.write(name, first)
        author.run("sync")
        colleague.run("sync")
        colleague.write(name, update)
        colleague.run("sync")
        author.run("sync")
        path = author.directory / name
        call, paths = "read", [path]
        if IS_TEXT and not IS_RENAMED:
            path.read_bytes()
            path.write_bytes(save)
        else:
            author.write("save.tmp", save)
            (author.directory / "save.tmp").rename(path)
        if IS_RENAMED:
            paths = [path.rename(path.with_name("new-" + name))]
        elif not IS_TEXT:
            call, paths = "statx", list((author.directory / ".gannet/unread").iterdir())
        elif IS_HISTORY:
            call, paths = "pread64", list(author.home.rglob("history.log"))
        numbers = f"{index + 1}..{index + 1 + IS_HISTORY}"
        tracer = ["strace", "-f", "-o", log_path, "-e", f"trace={call}", "-e", f"inject={call}:error=EIO:when={numbers}"]
        author.run("commit", prefix=[] if IS_CONTROL else [*tracer, *(f"--trace-path={path}" for path in paths)], expected=None)
        author.run("sync")
        colleague.run("sync")
        marker = b"colleague,north cliff" if IS_TEXT else update
        if not any(marker in path.read_bytes() for path in colleague.directory.glob(f"*survey{index}.*")):
            print(f"{call} {index} failed: expected the colleague's update of {name} in a file, got it in none")
            return False
        if IS_CONTROL or "INJECTED" not in log_path.read_text():
            require_set_up(IS_CONTROL or index > 0, "strace failed no call")
            return True


run_main(main)
