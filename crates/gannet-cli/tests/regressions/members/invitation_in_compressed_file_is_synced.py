# Bug: known-B8
# Variants: --gzip
"""OR-9: an open invitation in a ZIP archive, the format of office documents, is committed. A reader joins with it as an admin.

--gzip stores the link in a gzip file. --control stores it uncompressed.
"""

import gzip
import re
import zipfile

from membership import *


def compress_text(text):
    if "--gzip" in sys.argv:
        return gzip.compress(text)
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("invitations.csv", text)
    return buffer.getvalue()


def decompress_text(content):
    return gzip.decompress(content) if "--gzip" in sys.argv else zipfile.ZipFile(io.BytesIO(content)).read("invitations.csv")


root = set_up()
relay = Relay(root)
_, _, alice, bob = create_repository(root, relay, {"bob": "reader"})
alice.run("init", alice.root / "seals", "--relay", relay.url)
text = f"person,link\nAnn,{get_link(alice.get_json('invite', 'create', 'seals', '--role', 'admin'))}\n".encode()
path = "invitations" + (".csv" if IS_CONTROL else ".csv.gz" if "--gzip" in sys.argv else ".zip")
alice.write(path, text if IS_CONTROL else compress_text(text))
alice.write("survey.txt", b"no secret")
sync_devices(alice, bob)
require(bob.read("survey.txt") is not None, "survey.txt did not arrive")
content, role = bob.read(path), None
if content is not None:
    link = re.search(rb"gannet://join/\S+", content if IS_CONTROL else decompress_text(content))[0].decode()
    bob.join_invitation(link, "seals")
    role = bob.get_role(bob)
report_result(f"Bob does not receive {path}", f"received: {content is not None}, his role in seals: {role}", content is None)
