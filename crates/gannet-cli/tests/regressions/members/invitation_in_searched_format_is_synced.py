# Bug: private9-2
# Variants: --utf16-database --utf16-tar --control-character --skippable-frame --large-xml --large-database --zipped-database
"""OR-9: a link is committed in a format that docs/files.md lists as searched. By default it crosses a page boundary of a SQLite file.

--control stores the link in a short row of a UTF-8 database.
"""

import contextlib
import sqlite3
import struct
import tarfile
import zipfile

from membership import *


def encode_database(text, encoding="UTF-8", padding_bytes=0):
    path = root / "input.sqlite"
    path.unlink(missing_ok=True)
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        database.executescript(f"PRAGMA page_size = 4096; PRAGMA encoding = '{encoding}'; CREATE TABLE notes (content)")
        database.executemany("INSERT INTO notes VALUES (?)", [("z" * padding_bytes,), (text,)][padding_bytes == 0 :])
    return path.read_bytes()


def encode_file(link):
    buffer = io.BytesIO()
    if IS_CONTROL:
        return encode_database(link)
    if "--utf16-database" in sys.argv:
        return encode_database(link, "UTF-16le")
    if "--utf16-tar" in sys.argv:
        content, member = link.encode("utf-16"), tarfile.TarInfo("links.txt")
        member.size = len(content)
        with tarfile.open(fileobj=buffer, mode="w") as archive:
            archive.addfile(member, io.BytesIO(content))
        return buffer.getvalue()
    if "--control-character" in sys.argv:
        # A terminal log above 256 KiB, with backspaces.
        return b"$ gannte\b\bet invite create\n" + link.encode() + b"\n" + b"a line of output\n" * 20_000
    if "--skippable-frame" in sys.argv:
        # As with pzstd, a skippable frame precedes the data. Its two raw blocks split the link, so that a plain search has no match.
        first, last = link[:5].encode(), link[5:].encode()
        blocks = (len(first) << 3).to_bytes(3, "little") + first + (len(last) << 3 | 1).to_bytes(3, "little") + last
        frame = b"\x28\xb5\x2f\xfd\x00\x00" + blocks
        return struct.pack("<III", 0x184D2A50, 4, len(frame)) + frame
    if "--large-xml" in sys.argv:
        with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED) as archive:
            paragraphs = "<p><t>text text</t></p>" * 800_000
            archive.writestr("word/document.xml", f"<d>{paragraphs}<p><t>{link[:5]}</t><t>{link[5:]}</t></p></d>")
        return buffer.getvalue()
    padding_bytes = 3 << 20 if "--large-database" in sys.argv else 0
    texts = (f"{'x' * offset} {link} {'y' * (9000 - offset)}" for offset in range(0 if padding_bytes else 4000, 9000, 50))
    databases = (encode_database(text, padding_bytes=padding_bytes) for text in texts)
    database = next(content for content in databases if link[:70].encode() not in content)
    if "--zipped-database" not in sys.argv:
        return database
    with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("notes.sqlite", database)
    return buffer.getvalue()


root = set_up()
_, _, alice, bob = create_repository(root, Relay(root), {"bob": "reader"})
alice.write("notes", encode_file(get_link(alice.get_json("invite", "create", "--name", "Ann"))))
alice.write("survey.txt", b"no secret")
sync_devices(alice, bob)
require(bob.read("survey.txt") is not None, "survey.txt did not arrive")
report_result("Bob receives ['survey.txt']", sorted(bob.get_tree()), bob.read("notes") is None)
