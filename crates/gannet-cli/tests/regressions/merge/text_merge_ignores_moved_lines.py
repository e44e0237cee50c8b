# Bug: leads-13
"""MG-2, MG-3: `resolve --merge` treats a moved text block as a deletion and an unrelated insertion.

--control: Alice edits the first line instead of moving lines.
"""

from merge_driver import *

NORTH, SOUTH = "## North\nnest 1\nnest 2\n", "## South\nnest 3\nnest 4\nnest 5\nnest 6\nnest 7\n"
TASKS = [f"task {index}\n" for index in range(12)]


def move_task(target_index):
    tasks = TASKS[:2] + TASKS[3:]
    return "".join(tasks[:target_index] + [TASKS[2]] + tasks[target_index:])


# By path: the base, Alice's version, Bob's version, and the predicate for a correct merge.
CASES = {
    "moved_section.md": (
        "# Log\n" + SOUTH + NORTH + "# End\n",
        "# Log\n" + NORTH + SOUTH + "# End\n",
        "# Log\n" + SOUTH + NORTH + "avian flu\n# End\n",
        lambda text: NORTH + "avian flu\n" in text,
    ),
    "moved_twice.txt": ("".join(TASKS), move_task(6), move_task(9), lambda text: text.count(TASKS[2]) == 1),
    "moved_and_deleted.txt": ("".join(TASKS), move_task(6), "".join(TASKS[:2] + TASKS[3:]), lambda text: TASKS[2] not in text),
}
root = create_root()
alice, bob = create_team(root, Relay(root), {"bob": "writer"})
wrong_merges = {}
for path, (base_text, alice_text, bob_text, is_correct) in CASES.items():
    alice.write_file(path, base_text)
    sync_devices(alice, bob)
    alice.write_file(path, "edited " + base_text if IS_CONTROL else alice_text)
    bob.write_file(path, bob_text)
    sync_devices(alice, bob, alice)
    if alice.run_command("resolve", path, "--merge", expected=(0, 1)).returncode == 0 and not is_correct(alice.read_text(path)):
        wrong_merges[path] = alice.read_text(path)
report_result(not wrong_merges, "each merge follows the moved lines, or is refused", f"wrong_merges={wrong_merges}")
