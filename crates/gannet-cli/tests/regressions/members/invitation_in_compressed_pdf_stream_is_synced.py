# Bug: limits-5
"""OR-9: an open invitation in a compressed content stream of a PDF file is committed, and a reader joins with it as an admin.

--control stores the same stream without compression.
"""

import re
import zlib

from membership import *


def encode_pdf(text):
    """Returns a PDF file with one page that shows `text`."""
    stream, stream_filter = b"BT /F1 3 Tf 20 800 Td (%s) Tj ET" % text, b""
    if not IS_CONTROL:
        stream, stream_filter = zlib.compress(stream), b"/Filter /FlateDecode "
    objects = [
        b"<< /Type /Catalog /Pages 2 0 R >>",
        b"<< /Type /Pages /Kids [3 0 R] /Count 1 >>",
        b"<< /Type /Page /Parent 2 0 R /MediaBox [0 0 842 842] /Contents 4 0 R /Resources << /Font << /F1 5 0 R >> >> >>",
        b"<< %s/Length %d >>\nstream\n%s\nendstream" % (stream_filter, len(stream), stream),
        b"<< /Type /Font /Subtype /Type1 /BaseFont /Helvetica >>",
    ]
    content, table = b"%PDF-1.4\n", b"xref\n0 6\n0000000000 65535 f \n"
    for number, body in enumerate(objects, 1):
        table += b"%010d 00000 n \n" % len(content)
        content += b"%d 0 obj\n%s\nendobj\n" % (number, body)
    return content + table + b"trailer\n<< /Size 6 /Root 1 0 R >>\nstartxref\n%d\n%%%%EOF\n" % len(content)


def extract_link(content):
    stream = content.partition(b"\nstream\n")[2].rpartition(b"\nendstream")[0]
    return re.search(rb"gannet://join/\w+", stream if IS_CONTROL else zlib.decompress(stream))[0].decode()


root = set_up()
relay = Relay(root)
_, _, alice, bob = create_repository(root, relay, {"bob": "reader"})
alice.run("init", alice.root / "seals", "--relay", relay.url)
link = get_link(alice.get_json("invite", "create", "seals", "--role", "admin"))
alice.write("letter.pdf", encode_pdf(f"Dear Ann, run gannet join {link}".encode()))
alice.write("survey.txt", b"no secret")
sync_devices(alice, bob)
require(bob.read("survey.txt") is not None, "survey.txt did not arrive")
received, role = bob.read("letter.pdf"), None
if received is not None:
    bob.join_invitation(extract_link(received), "seals")
    role = bob.get_role(bob)
report_result("Bob does not receive letter.pdf", f"received: {received is not None}, his role in seals: {role}", received is None)
