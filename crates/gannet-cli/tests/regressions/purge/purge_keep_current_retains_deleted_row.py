# Bug: reports-8
"""Alice deletes a confidential row while Bob appends a row. After the automatic merge, she runs `purge --keep-current`.

Expected: a device that joins after the purge gets the merged file, and no file with the deleted row.
Control: the deletion and the append are sequential.
"""

import random
import time

from table_driver import IS_CONTROL, Team, check_equal, report_result, require_precondition

PATH, CONFIDENTIAL_ROW, BOB_ROW = "owners.csv", "P-private,confidential address\n", "P-new,added by bob\n"
RELEASE_GRACE_S = 1
generator = random.Random(1)
# The file exceeds 4,096 bytes, so its content is stored as blocks, which a purge can erase.
ROWS = "".join(f"P{index},{generator.randbytes(12).hex()}\n" for index in range(1000))
BASE_TEXT = "plot,contact\n" + CONFIDENTIAL_ROW + ROWS
team = Team(relay_arguments=("--release-grace", f"{RELEASE_GRACE_S}s"))
alice, bob = team.alice, team.bob

team.sync_concurrent_edits(PATH, BASE_TEXT, BASE_TEXT.replace(CONFIDENTIAL_ROW, ""), BASE_TEXT if IS_CONTROL else BASE_TEXT + BOB_ROW)
if IS_CONTROL:
    bob.append_text(PATH, BOB_ROW)
    team.sync_devices()
current_text = alice.read_file(PATH)
require_precondition(CONFIDENTIAL_ROW not in current_text and BOB_ROW in current_text, f"{PATH} lacks an edit before the purge")

alice.run_command("purge", PATH, "--keep-current")
team.sync_devices()
bob.run_command("release", "approve", "--all")
time.sleep(RELEASE_GRACE_S + 3)
team.sync_devices()
carol = team.add_device("carol")
team.sync_devices()

print(f"verdicts after the purge: alice={alice.get_verdict()}, bob={bob.get_verdict()}")
check_equal(
    "files on the new device that contain the deleted row",
    [],
    [path.name for path in carol.working_directory.glob("*.csv") if CONFIDENTIAL_ROW in path.read_text()],
)
check_equal("problems on the new device", [], [problem["kind"] for problem in carol.get_json("status")["problems"]])
check_equal("the new device has the file that Alice has", True, carol.read_file(PATH) == current_text)
report_result()
