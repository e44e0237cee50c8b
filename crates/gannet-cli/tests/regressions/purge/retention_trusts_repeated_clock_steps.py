# Bug: inputs-3
# Variants: --daily
# Requires: cc
"""PU-4: after 11 forward steps of 10 days of the admin's clock, a policy of 90 days releases a version that was superseded seconds ago.

With --control the clock does not step.
--daily: it takes 100 steps of one day.
"""

from database_driver import *

root = set_up()
clock_library = build_clock_library(root)
admin = Device(root, "admin")
admin.run("init", admin.directory)
for _ in range(2):
    admin.write("counts.bin", os.urandom(100_000))
    admin.run("commit")
released_counts = []
step_count, step_days = (100, 1) if "--daily" in sys.argv else (11, 10)
for step_index in range(step_count + 1):
    prefix = ("env", f"LD_PRELOAD={clock_library}", f"CLOCK_OFFSET_DAYS={0 if IS_CONTROL else step_days * step_index}")
    released_counts.append(json.loads(admin.run("--json", "retention", "set", "--days", "90", prefix=prefix).stdout)["versions_released"])
report_result("no run releases the version", str(released_counts), not any(released_counts))
