# Bug: reports-7
"""`resolve --merge --prefer MEMBER` gets the 16-digit id from `member list`, or the device key from `id`.

Expected: exit status 0, and that member's value.
Control: MEMBER is the 12-digit prefix that `conflicts` prints.
"""

from table_driver import IS_CONTROL, Team, check_equal, report_result

TEMPLATE = "nest,date,eggs\nN1,05-01,{}\nN2,05-01,2\n"
team = Team()
alice, bob = team.alice, team.bob
listed_id = next(word for word in alice.run_command("member", "list").stdout.split() if len(word) >= 12 and bob.key.startswith(word))
for path, member in (("listed_id.csv", listed_id), ("device_key.csv", bob.key)):
    team.sync_concurrent_edits(path, TEMPLATE.format(1), TEMPLATE.format(3), TEMPLATE.format(4))
    result = alice.run_command("resolve", path, "--merge", "--prefer", bob.key[:12] if IS_CONTROL else member, expected_statuses=(0, 1, 2))
    check_equal(f"{path}: exit status and record N1", (0, "N1,05-01,4"), (result.returncode, alice.read_file(path).splitlines()[1]))
report_result()
