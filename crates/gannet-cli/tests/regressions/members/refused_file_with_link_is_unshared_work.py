# Bug: upgrade6-9
"""ST-1: `status` lists a file that a sync refused for its link as skipped, and `leave` still refuses to drop it.

Once the link is deleted, the file is an uncommitted change again. --control omits the checks before that.
"""

from membership import *


def list_problem_kinds(device):
    return [problem["kind"] for problem in device.get_json("status")["problems"]]


root = set_up()
_, _, alice, bob = create_repository(root, Relay(root), {"bob": "writer"})
sync_devices(alice, bob)
bob.write("letter.txt", get_link(alice.get_json("invite", "create", "--name", "Ann")).encode())
sync_devices(alice, bob)
expected, actual = [], []
if not IS_CONTROL:
    kinds = list_problem_kinds(bob)
    result = bob.try_run("leave")
    expected += [True, False, True]
    actual += ["skipped" in kinds, "uncommitted" in kinds, result.returncode == 1 and b"letter.txt" in result.stderr]
    print(result.stderr.decode())
bob.write("letter.txt", b"no link")
expected.append(True)
actual.append("uncommitted" in list_problem_kinds(bob))
report_result(f"the problems and the refusal: {expected}", actual, actual == expected)
