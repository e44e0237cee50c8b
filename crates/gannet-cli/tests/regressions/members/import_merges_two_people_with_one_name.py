# Bug: access-30
"""OR-2: two rows that give one name two email addresses are imported if their device counts differ, so each person gets the other's roles.

--control: equal device counts.
"""

from membership import *

root = set_up()
alice = create_organization(root, Relay(root))
text = (
    "person,email,devices,repository,role\nJo Smith,jo@example.org,1,birds,reader\n"
    f"Jo Smith,jsmith@example.com,{1 if IS_CONTROL else 2},payroll,admin\n"
)
exit_status = alice.try_run("organization", "import", "-", stdin=text.encode()).returncode
report_result(
    "the import fails",
    f"exit status {exit_status}; {' '.join(alice.run('organization', 'list').stdout.decode().split())}",
    exit_status != 0,
)
