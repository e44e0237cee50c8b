# Bug: storage10-2
"""DA-3: while a daemon searches a large xz file, a commit of another repository that has a small xz file waits for that search.

It compares the longest commit delay in `seals` with the commit time of the large file. With --control, the small files are gzip files.
"""

import gzip
import lzma
import time

from membership import *

TIMEOUT_S = 50


def is_committed(repository_name, path):
    result = alice.try_run("--repository", repository_name, "log", path, "--json")
    return result.returncode == 0 and b'"id"' in result.stdout


def measure_commit_delay_s(index):
    """Writes a small archive and a text file in `seals`, and returns the time until the daemon has committed the text file."""
    compress, extension = (gzip.compress, "gz") if IS_CONTROL else (lzma.compress, "xz")
    (seals_directory / f"{index}.{extension}").write_bytes(compress(b"%d" % index))
    (seals_directory / f"{index}.txt").write_text(str(index))
    start_s = time.monotonic()
    while not is_committed("seals", f"{index}.txt"):
        require(time.monotonic() < deadline_s, f"{index}.txt was not committed in {TIMEOUT_S} s")
        time.sleep(0.2)
    return time.monotonic() - start_s


root = set_up()
relay = Relay(root)
_, _, alice = create_repository(root, relay, {})
seals_directory = alice.root / "seals"
alice.run("init", seals_directory, "--name", "seals", "--relay", relay.url)
(root / "large.xz").write_bytes(lzma.compress(generate_bytes(1, 1 << 20).hex().encode(), preset=0) * 80)
alice.spawn("daemon")
deadline_s = time.monotonic() + TIMEOUT_S
measure_commit_delay_s(0)
os.rename(root / "large.xz", alice.directory / "large.xz")
large_start_s, delays_s = time.monotonic(), []
while not delays_s or not is_committed("birds", "large.xz"):
    require(time.monotonic() < deadline_s, f"large.xz was not committed in {TIMEOUT_S} s")
    delays_s.append(measure_commit_delay_s(len(delays_s) + 1))
limit_s = (time.monotonic() - large_start_s) / 2
report_result(f"each commit in seals takes under {limit_s:.1f} s", f"up to {max(delays_s):.1f} s", max(delays_s) < limit_s)
