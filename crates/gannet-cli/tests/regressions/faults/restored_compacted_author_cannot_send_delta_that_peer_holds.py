# Bug: record9-5
"""A compacted device with a restored home cannot refill a relay with its own delta once another device has acknowledged it (CU-5, RE-12, DL-4).

Every sync then exits 3 and advises freeing disk space. With --control, the device does not sync with the other device after the restore.
"""

import random
import shutil

from power_disk import IS_CONTROL, compare_values, create_team, driver, run_main, set_up


def main():
    root, rng = set_up(), random.Random(1)
    relay, devices = driver.Relay(root), [driver.Device(root, name) for name in ("author", "peer", "reader")]
    author, peer, reader = devices
    create_team(relay.url, devices)
    author.run("compact")
    shutil.copytree(author.home, root / "backup")
    first = rng.randbytes(130_000)
    author.write("map.bin", first)
    author.run("sync")
    second = first[:5000] + rng.randbytes(3000) + first[8000:]
    author.write("map.bin", second)
    author.run("sync")
    peer.run("sync")
    driver.restore_directory(root / "backup", author.home)
    author.run("sync", "--no-content")
    if not IS_CONTROL:
        server, url = peer.serve()
        author.run("sync", url)
        driver.kill(server)
    author.run("sync")

    relay.stop()
    shutil.rmtree(relay.data)
    relay.start()
    for _ in range(3):
        result = author.run("sync", expected=None)
    print("author's last sync:", result.returncode, result.stderr.decode())
    reader.run("sync", expected=None)
    actual = (result.returncode, author.run("verify", expected=None).returncode, reader.has_content(second))
    return compare_values("exit statuses of sync and verify, and whether the reader has the file", (0, 0, True), actual)


run_main(main)
