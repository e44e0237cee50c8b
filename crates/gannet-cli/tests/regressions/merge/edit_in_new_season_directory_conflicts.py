# Bug: files8-4
"""OF-9: in one commit, Alice deletes survey/2027 and creates survey/2028 with blank forms of the same names.

Bob receives and reads the new form, and fills it in, mostly with last year's values. He gets a conflict copy.
--control: Alice commits the deletion first.
"""

import shutil

from survey import *


def format_form(prefix, stages):
    return b"tag,stage\n" + b"".join(b"%s%d,%s\n" % (prefix, index, stage) for index, stage in enumerate(stages))


def write_forms(device, year, stage):
    for site in ("north", "south"):
        device.write(f"survey/{year}/{site}/counts.csv", format_form(site.encode(), [stage] * 8))


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: write_forms(device, 2027, b"eggs"))
    (bob.directory / "survey/2027/north/counts.csv").read_bytes()
    shutil.rmtree(alice.directory / "survey/2027")
    if IS_CONTROL:
        alice.run("commit")
    write_forms(alice, 2028, b"")
    sync_devices(alice, bob)
    path = "survey/2028/north/counts.csv"
    require((bob.directory / path).read_bytes() == format_form(b"north", [b""] * 8), f"{path} did not arrive")
    bob.write(path, format_form(b"north", [b"eggs"] * 7 + [b"chicks"]))
    output = format_output(bob.run("sync"))
    sync_devices(alice)
    print(f"expected: no conflict\ngot: {list_files(alice)}; {output}")
    return not list_conflicts(alice)


run_main(main)
