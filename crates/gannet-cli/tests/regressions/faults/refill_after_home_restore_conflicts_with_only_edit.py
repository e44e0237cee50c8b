# Bug: storage10-6
"""OF-9: a compacted device with a restored home commits its unedited file again for a wiped relay, although a peer has acknowledged that version.

That peer's offline edit, which is the only edit, becomes a conflict. With --control, the relay keeps its data.
"""

import random
import shutil

from power_disk import IS_CONTROL, compare_values, create_team, driver, run_main, set_up


def main():
    root, rng = set_up(), random.Random(1)
    relay, devices = driver.Relay(root), [driver.Device(root, name) for name in ("author", "peer")]
    author, peer = devices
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
    server, url = peer.serve()
    author.run("sync", url)
    driver.kill(server)
    author.run("sync")
    peer.write("map.bin", second + b"edit")
    peer.run("commit")
    if not IS_CONTROL:
        relay.stop()
        shutil.rmtree(relay.data)
        relay.start()
    for device in (author, author, peer, author, peer):
        device.run("sync", expected=None)
    return compare_values("the author's files", ["map.bin"], sorted(author.get_tree()))


run_main(main)
