# Bug: known-B8
"""OR-9: a link in an office document or a nested archive is committed. Archives without a live link must still arrive.

--control revokes the invitation first, so that all files must arrive.
"""

import gzip
import tarfile
import zipfile

from membership import *


def create_zip(members, method=zipfile.ZIP_DEFLATED):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w", method) as archive:
        for name, content in members.items():
            archive.writestr(name, content)
    return buffer.getvalue()


def create_tar(name, content):
    buffer, member = io.BytesIO(), tarfile.TarInfo(name)
    member.size = len(content)
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        archive.addfile(member, io.BytesIO(content))
    return buffer.getvalue()


root = set_up()
relay = Relay(root)
_, _, alice, bob = create_repository(root, relay, {"bob": "reader"})
alice.run("init", alice.root / "seals", "--relay", relay.url)
link = get_link(alice.get_json("invite", "create", "seals", "--role", "admin", "--name", "Ann"))
if IS_CONTROL:
    alice.run("--repository", "seals", "invite", "revoke", "Ann")
runs = "".join(f"<w:r><w:t>{link[index : index + 9]}</w:t></w:r>" for index in range(0, len(link), 9))
document = create_zip({"word/document.xml": f"<w:document><w:p>{runs}</w:p><w:p><w:r><w:t>Regards</w:t></w:r></w:p></w:document>"})
photo = generate_bytes(1, 17 << 20)
secret_files = {
    "letter.docx": document,
    "hyperlink.docx": create_zip({"word/_rels/document.xml.rels": f'<Relationships><Relationship Target="{link}"/></Relationships>'}),
    "links.xlsx": create_zip({"xl/sharedStrings.xml": f"<sst><si><t>{link}</t></si><si><t>Ann</t></si></sst>"}),
    "nested.zip": create_zip({"letter.docx": document}),
    "large.zip": create_zip({"photo.jpg": photo, "links.csv": link}, zipfile.ZIP_STORED),
    "utf-16.zip": create_zip({"links.txt": link.encode("utf-16")}),
    "links.tar.gz": gzip.compress(create_tar("links.csv", link.encode())),
    "truncated.gz": gzip.compress(link.encode() + b"\n" + photo[:100_000])[:50_000],
}
plain_files = {
    "manual.docx": create_zip({"word/document.xml": "<w:p><w:t>Run gannet join gannet://join/...</w:t></w:p>"}),
    "damaged.zip": b"PK\x03\x04" + photo[:1000],
    "bzip2.zip": create_zip({"notes.txt": "no secret"}, zipfile.ZIP_BZIP2),
    "zeros.zip": create_zip({f"{index}.gz": gzip.compress(bytes(20 << 20)) for index in range(3)}),
}
files = secret_files | plain_files
for path, content in files.items():
    alice.write(path, content)
sync_devices(alice, bob)
expected = sorted(files if IS_CONTROL else plain_files)
actual = sorted(path for path, content in files.items() if bob.read(path) == content)
report_result(f"Bob receives {expected}", actual, actual == expected)
