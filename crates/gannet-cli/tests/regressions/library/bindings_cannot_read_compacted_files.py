# Bug: clients-14
# Requires: GANNET_WHEEL
"""LI-2, LI-5: after `gannet compact`, `read_file` raises `Incomplete` for good, although `gannet cat` reads the file.

Needs GANNET_WHEEL. --control does not compact.
"""

from network_driver import *

root, gannet = set_up(), import_bindings()
relay = Relay(root)
_, (tablet, office) = create_team(root, relay.url, ["tablet", "office"])
office.write_file("chart.tif", content := os.urandom(200_000))
office.run("sync")
tablet.run("sync")
if not IS_CONTROL:
    tablet.run("compact")
require(tablet.run("cat", "chart.tif").stdout == content, "`gannet cat` does not read the file")
[repository] = gannet.Device(str(tablet.home)).list_repositories()
repository.sync()
try:
    outcome = repository.read_file("chart.tif") == content
except gannet.GannetError as error:
    outcome = repr(error)
report_result(
    "`read_file` returns the content after a complete sync",
    f"{outcome}, is_complete: {repository.list_files()[0].is_complete}",
    outcome is True,
)
