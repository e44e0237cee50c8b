# Bug: power-6
# Requires: mkfs.ext4
"""`sync` resumes a clone into a copy without adopting the files (WD-3, ST-10).

After Ctrl-C or a kill while the copy is hashed, its outdated and deleted files are committed as new work, for every device.
With --control, the clone is not interrupted.
"""

import shutil
import signal

from power_disk import IS_CONTROL, compare_values, create_team, driver, require_set_up, run_main, set_up


def read_small_files(device):
    return {path.name: path.read_bytes() for path in device.directory.iterdir() if path.is_file() and path.name != "video.bin"}


def main():
    root = set_up()
    relay, author, newcomer = driver.Relay(root), driver.Device(root, "author"), driver.Device(root, "newcomer")
    url = create_team(relay.url, [author])
    for path, content in {"report.txt": b"draft\n", "obsolete.txt": b"obsolete\n", "nests.csv": b"nest,eggs\nA,1\nB,22\nC,3\n"}.items():
        author.write(path, content)
    shutil.copytree(author.directory, newcomer.directory, ignore=shutil.ignore_patterns(".gannet"))
    for device in [author, newcomer]:
        with open(device.directory / "video.bin", "wb") as video:
            video.truncate(300 << 20)
    author.run("member", "add", newcomer.key)
    author.run("sync")
    author.write("report.txt", b"final\n")
    author.write("nests.csv", b"nest,eggs\nA,1\nB,2\n")
    (author.directory / "obsolete.txt").unlink()
    author.run("sync")
    expected = read_small_files(author)

    if IS_CONTROL:
        newcomer.run("clone", url, newcomer.directory)
    else:
        clone = newcomer.spawn("clone", url, newcomer.directory)
        while not (newcomer.directory / ".gannet/staging").exists() and clone.poll() is None:
            pass
        clone.send_signal(signal.SIGINT)
        require_set_up(clone.wait() != 0, "the clone finished before the signal")
        print("clone exited", clone.returncode)
    for device in [newcomer, author] * 2:
        device.run("sync", expected=None)
    actual = read_small_files(author)
    return all(compare_values(f"author's {path}", expected.get(path), actual.get(path)) for path in sorted({*expected, *actual}))


run_main(main)
