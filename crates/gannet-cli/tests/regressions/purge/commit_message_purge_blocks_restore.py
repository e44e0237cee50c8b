# Bug: restore2-8
# Variants: --admin
"""WD-15: files that a writer deleted with `commit -m Purge` count as purged by an admin, and `restore` refuses them.

--admin: an admin deletes them. --control: the message is "Clean up".
"""

import shutil

from survey import *

PATHS = [f"plots/{index}.txt" for index in range(12)]


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: [device.write(path, path.encode()) for path in PATHS])
    if "--admin" in sys.argv:
        alice, bob = bob, alice
    shutil.rmtree(bob.directory / "plots")
    operation_id = bob.get_json("commit", "-m", "Clean up" if IS_CONTROL else "Purge")["operation_ids"][0]
    sync_devices(bob, alice)
    print(format_output(alice.run("restore", ".", "--deleted-since", operation_id, expected=None))[:200])
    print(f"expected {len(PATHS)} files, got {len(list_files(alice))}")
    return list_files(alice) == sorted(PATHS)


run_main(main)
