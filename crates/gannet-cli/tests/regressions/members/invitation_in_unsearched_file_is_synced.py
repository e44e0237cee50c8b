# Bug: limits-5
# Variants: --bzip2-zip --large-text
"""OR-9: an open invitation in an xz file is committed, and a reader joins with it as an admin.

--bzip2-zip stores the link in a ZIP member with bzip2, and --large-text after 16 MiB of text. --control stores it in a small text file.
"""

import lzma
import re
import zipfile

from membership import *


def encode_file(text):
    """Returns the file's name, its content and a function that decodes the content."""
    if IS_CONTROL:
        return "links.csv", text, bytes
    if "--large-text" in sys.argv:
        return "links.csv", b"Bob,no link yet\n" * (17 << 16) + text, bytes
    if "--bzip2-zip" in sys.argv:
        buffer = io.BytesIO()
        with zipfile.ZipFile(buffer, "w", zipfile.ZIP_BZIP2) as archive:
            archive.writestr("links.csv", text)
        return "links.zip", buffer.getvalue(), lambda content: zipfile.ZipFile(io.BytesIO(content)).read("links.csv")
    return "links.csv.xz", lzma.compress(text * 10), lzma.decompress


root = set_up()
relay = Relay(root)
_, _, alice, bob = create_repository(root, relay, {"bob": "reader"})
alice.run("init", alice.root / "seals", "--relay", relay.url)
link = get_link(alice.get_json("invite", "create", "seals", "--role", "admin"))
path, content, decode_content = encode_file(f"Ann,{link}\n".encode())
alice.write(path, content)
alice.write("survey.txt", b"no secret")
sync_devices(alice, bob)
require(bob.read("survey.txt") is not None, "survey.txt did not arrive")
received, role = bob.read(path), None
if received is not None:
    bob.join_invitation(re.search(rb"gannet://join/\S+", decode_content(received))[0].decode(), "seals")
    role = bob.get_role(bob)
report_result(f"Bob does not receive {path}", f"received: {received is not None}, his role in seals: {role}", received is None)
