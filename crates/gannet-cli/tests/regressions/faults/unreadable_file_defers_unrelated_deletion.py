# Bug: faults8-1
# Requires: setpriv
"""An unreadable, untracked file keeps the deletion of an unrelated file with its extension from ever being committed (WD-1, WD-4).

The unreadable file is older than the update that is deleted, so it cannot be a save of it.
With --control, the unreadable file has another extension.
"""

from power_disk import IS_CONTROL, compare_values, create_team, driver, read_files, run_main, set_up

WITHOUT_OVERRIDES = ("setpriv", "--bounding-set", "-dac_override,-dac_read_search")


def main():
    root = set_up()
    relay, author, colleague = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "colleague")
    create_team(relay.url, [author, colleague])

    def sync_author():
        return author.run("sync", prefix=WITHOUT_OVERRIDES, expected=(0, 1, 3))

    unreadable_name = "private.log" if IS_CONTROL else "private.csv"
    author.write(unreadable_name, b"of another user\n")
    (author.directory / unreadable_name).chmod(0)
    author.write("nests.csv", b"id,count\n1,4\n")
    sync_author()
    colleague.run("sync")
    colleague.write("nests.csv", b"id,count\n1,4\n2,7\n")
    colleague.run("sync")
    sync_author()
    # The deletion of an unread update would leave it alone.
    (author.directory / "nests.csv").read_bytes()
    (author.directory / "nests.csv").unlink()
    for _ in range(3):
        result = sync_author()
        colleague.run("sync")
    print(f"sync exited {result.returncode}: {result.stderr.decode()}")
    return compare_values("files of the colleague", [], list(read_files(colleague)))


run_main(main)
