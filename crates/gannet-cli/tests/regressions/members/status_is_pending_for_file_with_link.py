# Bug: upgrade6-9
# Variants: --text
"""ST-1: the verdict is `pending` for a document with an invitation link, although every sync refuses to commit it.

--text uses a text file. --control revokes the invitation, so that the sync commits the file.
"""

import zipfile

from membership import *

root = set_up()
_, _, alice = create_repository(root, Relay(root), {})
link = get_link(alice.get_json("invite", "create", "--name", "Ann"))
if IS_CONTROL:
    alice.run("invite", "revoke", "Ann")
if "--text" in sys.argv:
    alice.write("letter.txt", link.encode())
else:
    with zipfile.ZipFile(alice.directory / "letter.docx", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("word/document.xml", f"<w:p><w:t>{link}</w:t></w:p>")
sync_devices(alice, alice)
verdict = alice.get_json("status")["verdict"]
report_result("after two syncs with a reachable relay, the verdict is not pending", verdict, verdict != "pending")
