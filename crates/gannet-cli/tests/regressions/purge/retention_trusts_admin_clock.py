# Bug: inputs-3
# Variants: --two-steps
# Requires: cc
"""A step of the admin's own clock makes retention release a version of today (PU-4). Days that really pass must release it.

With --control the clock does not step.
--two-steps: the clock steps forward twice in a row.
"""

from database_driver import *

root = set_up()
clock_library = build_clock_library(root)


def count_released_versions(name, offsets_days):
    """Edits a file at the first clock offset, and applies a policy of 3 days at each. Returns the count of each run."""
    admin = Device(root, name)
    admin.run("init", admin.directory)
    # The uptime advances with the date, as it does when days pass, so it cannot reveal a step here.
    prefixes = [
        ("env", f"LD_PRELOAD={clock_library}", f"CLOCK_OFFSET_DAYS={days}", f"UPTIME_OFFSET_DAYS={days - offsets_days[0]}")
        for days in offsets_days
    ]
    for _ in range(2):
        admin.write("counts.bin", os.urandom(100_000))
        admin.run("commit", prefix=prefixes[0])
    results = [admin.run("--json", "retention", "set", "--days", "3", prefix=prefix) for prefix in prefixes]
    return [json.loads(result.stdout)["versions_released"] for result in results]


step_days = 0 if IS_CONTROL else 2000
if "--two-steps" in sys.argv:
    released_counts = count_released_versions("twice", [0, step_days, 2 * step_days])
    report_result("no run releases the version", str(released_counts), not any(released_counts))
counts = {
    "forward": count_released_versions("forward", [0, step_days, step_days + 1]),
    "corrected": count_released_versions("corrected", [-step_days, 0, 1]),
    "daily": count_released_versions("daily", range(6)),
}
report_result(
    "only the device that ran on 5 successive days releases the version, and not within 3 days",
    str(counts),
    not any(counts["forward"] + counts["corrected"] + counts["daily"][:3]) and sum(counts["daily"]) == 1,
)
