# Bug: files-26
"""OF-8: a stale save of a workbook drops an update that changed only a formula, with no conflict and no notice.

An indexer has read the update. --control makes the update a change of a value.
"""

import io
import zipfile

from mount_driver import *


def write_workbook(device, values, formula):
    cells = [f"<v>{value}</v>" for value in values] + [f"<f>{formula}</f><v>0</v>"]
    rows = "".join(f'<row r="{number}"><c r="A{number}">{cell}</c></row>' for number, cell in enumerate(cells, 1))
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w") as archive:
        archive.writestr("[Content_Types].xml", "<Types/>")
        archive.writestr("xl/worksheets/sheet1.xml", f"<worksheet><sheetData>{rows}</sheetData></worksheet>")
    device.write_file("counts.xlsx", content.getvalue())
    return content.getvalue()


root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
write_workbook(alice, [1, 2, 3, 4], "SUM(A1:A4)")
sync_devices(alice, bob)
update = write_workbook(bob, *(([1, 2, 3, 40], "SUM(A1:A4)") if IS_CONTROL else ([1, 2, 3, 4], "MEDIAN(A1:A4)")))
sync_devices(bob, alice)
require_condition(alice.read_file("counts.xlsx") == update, "the update did not arrive")
write_workbook(alice, [10, 2, 3, 4], "SUM(A1:A4)")
sync_devices(alice, bob)
report_result(
    update in bob.read_files().values(), "Bob's update stays", f"{bob.list_files()}, notices {alice.get_json('status')['notices']}"
)
