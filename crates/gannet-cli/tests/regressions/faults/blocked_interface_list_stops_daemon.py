# Bug: storage-1
# Requires: cc
"""A daemon neither starts nor syncs while the kernel does not answer its request for the list of interfaces (DA-5).

Linux blocks that request while any process holds the routing lock. The script blocks `getifaddrs`. With --control, it returns.
"""

import subprocess
import time

from power_disk import IS_CONTROL, create_team, driver, require_set_up, run_main, set_up

TIMEOUT_S = 120
LIBRARY_SOURCE = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
int getifaddrs(void *list) {
    close(creat(getenv("FAULT_MARKER"), 0600));
    for (;;) pause();
}
"""


def main():
    root = set_up()
    library_path, marker_path = root / "blocked_list.so", root / "marker"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path], input=LIBRARY_SOURCE, text=True, check=True)
    relay, author = driver.Relay(root), driver.Device(root, "author")
    create_team(relay.url, [author])
    author.write("notes.txt", b"field notes\n")
    options = author.get_options()
    options["env"] |= {} if IS_CONTROL else {"LD_PRELOAD": str(library_path), "FAULT_MARKER": str(marker_path)}
    driver.spawn(["daemon", "--no-status-page"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options)
    deadline = time.monotonic() + TIMEOUT_S
    while (verdict := author.get_json("status")["verdict"]) != "safe" or not (IS_CONTROL or marker_path.exists()):
        if time.monotonic() > deadline:
            require_set_up(IS_CONTROL or marker_path.exists(), "the daemon did not call getifaddrs")
            print(f"verdict after {TIMEOUT_S} s: expected safe, got {verdict}")
            return False
        time.sleep(0.3)
    return True


run_main(main)
