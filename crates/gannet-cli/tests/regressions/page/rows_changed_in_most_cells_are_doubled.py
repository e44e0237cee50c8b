# Bug: page-10
"""Two users correct both counts of two nests. Each conflict offers one option, and the result lists each nest twice.

--control corrects one count of each nest.
"""

from page_driver import *


def format_table(*corrections):
    rows = ["A1,2,0", "A2,3,1", "A3,1,1", "A4,4,2", "A5,2,2"]
    rows[1], rows[3] = corrections or (rows[1], rows[3])
    return "".join(f"{row}\n" for row in ["nest,eggs,chicks", *rows])


root, relay, alice, bob = create_devices("alice", "bob")
alice.create_repository("birds", relay)
alice.invite_device(bob, "birds", "Bob")
corrections = [("A2,5,1", "A4,6,2"), ("A2,7,1", "A4,8,2")] if IS_CONTROL else [("A2,5,3", "A4,6,4"), ("A2,7,5", "A4,8,6")]
edit_concurrently(alice, bob, "birds/nests.csv", format_table(), *(format_table(*rows) for rows in corrections))
alice.start_daemon()
parameters = {"repository": alice.get_repository_id("birds"), "path": "nests.csv"}
comparison = alice.query_page("conflict", **parameters)
conflicts = comparison["row_conflicts"]
require_condition(len(comparison["versions"]) == 2, f"expected a conflict, got {alice.read_file('birds/nests.csv')}")
choices = ",".join(f"{conflict['id']}=0" for conflict in conflicts)
print(alice.call_page("POST", "resolve", digest=comparison["digest"], method="merge", choices=choices, **parameters))
nests = [line.split(",")[0] for line in alice.read_file("birds/nests.csv").decode().splitlines()[1:]]
report_result(
    all(len(conflict["alternatives"]) > 1 for conflict in conflicts) and nests == ["A1", "A2", "A3", "A4", "A5"],
    "each conflict has a choice, and the first choices give each nest once",
    f"nests: {nests}, conflicts: {conflicts}",
)
