# Bug: operator-14
"""SI-6, SI-8: a bundle lists a file whose damaged block it left out, so every later `--since` bundle omits it silently.

--control runs `verify --repair` before the first bundle.
"""

import os

from relay_driver import *

root = set_up()
author, recipient = Device(root, "author"), Device(root, "recipient")
author.run("init", author.directory)
author.run("member", "add", recipient.key)
recipient.directory.mkdir()
content = os.urandom(3_000_000)
author.write_file("video.mp4", content)
author.run("commit")
with max(author.home.glob("blocks/packs/*.pack"), key=lambda path: path.stat().st_size).open("r+b") as pack:
    pack.seek(100_000)
    pack.write(bytes(16))
if IS_CONTROL:
    author.run("verify", "--repair")

author.run("bundle", "create", root / "1.bundle", expected=None)
recipient.run("bundle", "apply", root / "1.bundle", expected=None)
author.run("verify", "--repair")
for number in [2, 3]:
    base_path = root / f"{number - 1}.bundle"
    creation = author.run("bundle", "create", root / f"{number}.bundle", *["--since", base_path] * base_path.exists())
    application = recipient.run("bundle", "apply", root / f"{number}.bundle", expected=None)

report_result(
    recipient.read_file("video.mp4") == content,
    "an increment after the repair delivers video.mp4",
    f"create {describe_result(creation)}; apply {describe_result(application)}",
)
