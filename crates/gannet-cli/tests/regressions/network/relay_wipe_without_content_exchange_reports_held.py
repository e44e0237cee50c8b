# Bug: clients-7
"""ST-1, ST-4: after a relay is wiped, a sync without content keeps its acknowledgements, and the verdict is `safe`.

--control does not wipe the relay.
"""

from network_driver import *

root, false_verdicts = set_up(), []
for case, setting, sync_options in [
    ("operations-only", ["--operations-only"], []),
    ("over-budget", ["--daily-budget", "1kB"], []),
    ("no-content", [], ["--no-content"]),
]:
    (root / case).mkdir()
    relay = Relay(root / case)
    _, (author, reader) = create_team(root / case, relay.url, ["author", "reader"])
    author.write_file("survey.bin", content := os.urandom(200_000))
    author.run("sync")
    if setting:
        author.run("remote", "set", get_remote_name(author), *setting)
    relay.stop()
    if not IS_CONTROL:
        shutil.rmtree(relay.data)
    relay.start()
    for _ in range(3):
        author.run("sync", *sync_options, expected=(0, 3))
    reader.run("sync", expected=(0, 3))
    verdict, is_served = author.get_verdict(), reader.read_file("survey.bin") == content
    print(f"{case}: verdict {verdict}, the relay serves the content: {is_served}")
    if verdict[0] == "safe" and not is_served:
        false_verdicts.append(case)
report_result("`safe` only if the relay serves the content", f"false `safe` in {false_verdicts}", not false_verdicts)
