# Bug: storage-2
# Requires: cc
"""`bundle create` exits with 0 although a write error kept a saved file out of the bundle (ST-5).

The script fails the fsync of history.log. The bundle must still be written. With --control, nothing fails.
"""

from power_disk import IS_CONTROL, build_fault_library, compare_values, driver, run_main, set_up


def main():
    root = set_up()
    library_path, author = build_fault_library(root), driver.Device(root, "author")
    author.run("init")
    author.write("notes.txt", b"field notes\n")
    fault = [f"LD_PRELOAD={library_path}", "FAULT_PATH=/history.log", "FAULT_SYNC_ONLY=1", "FAULT_KIND=eio", "FAULT_INDEX=0"]
    result = author.run("bundle", "create", root / "out.bundle", prefix=[] if IS_CONTROL else ["env", *fault], expected=None)
    actual = (result.returncode, (root / "out.bundle").exists(), b"not committed" in result.stderr)
    return compare_values("exit status, bundle and message", (0, True, False) if IS_CONTROL else (1, True, True), actual)


run_main(main)
