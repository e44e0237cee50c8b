# Bug: input6-8
"""Five blocks describe a file of 100 MB in chunks of one byte. Each checkout reads a block per byte.

`one_byte_chunks.bundle`: mock-writer adds `mock.bin`, as four levels of manifests that each list one child 100 times.
"""

from recorded_team import *

CPU_LIMIT_S = 15

root, alice, bob = create_recorded_team()
path = get_bundle_path("base" if IS_CONTROL else "one_byte_chunks")
require(path.exists(), f"{path} does not exist")
result = alice.run("bundle", "apply", path, expected=None, prefix=("prlimit", f"--cpu={CPU_LIMIT_S}"))
report_result(f"the checkout ends within {CPU_LIMIT_S} s of CPU time", f"status {result.returncode}", result.returncode >= 0)
