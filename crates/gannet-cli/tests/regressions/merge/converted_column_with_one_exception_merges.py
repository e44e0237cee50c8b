# Bug: merge3-4
# Variants: --zero --sparse --geopackage
# Requires: ogr2ogr
"""Alice converts all of `mass` from kilograms to grams and commits. In her next commit she corrects one mass. Bob adds a row in kilograms.

The file merges with both units, and nobody is asked.
--zero: there is no correction, but one mass is `0.0`, which she writes as `0`.
--sparse: there is no correction, but only the first 10 of 20 rows have a mass.
--geopackage: the table is a layer. --control: she only converts the column.
"""

from survey import *

IS_GEOPACKAGE = "--geopackage" in sys.argv
IS_ZERO, IS_SPARSE = (option in sys.argv and not IS_CONTROL for option in ("--zero", "--sparse"))
IS_CORRECTED = not (IS_CONTROL or IS_ZERO or IS_SPARSE)


def write_records(device, masses):
    records = "".join(f"{tag},north,2027-01-05,{mass}\n" for tag, mass in masses.items())
    device.write("nests.csv", ("tag,site,day,mass\n" + records).encode())


def main():
    kilograms = {f"N{index}": "" if IS_SPARSE and index >= 10 else 2.5 + index / 8 for index in range(20)}
    if IS_ZERO:
        kilograms["N7"] = 0.0
    if IS_GEOPACKAGE:
        features = [feature for tag, mass in kilograms.items() for feature in create_nests(tag, mass=mass)]
        alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, features))
        execute_sql(alice, "UPDATE nests SET mass = mass * 1000")
        alice.run("commit")
        if IS_CORRECTED:
            execute_sql(alice, "UPDATE nests SET mass = 2900 WHERE tag = 'N12'")
        append_features(bob, create_nests("B1", mass=3.1))
    else:
        alice, bob = start_team(["alice", "bob"], lambda device: write_records(device, kilograms))
        grams = {tag: "" if mass == "" else round(mass * 1000) for tag, mass in kilograms.items()}
        write_records(alice, grams)
        alice.run("commit")
        if IS_CORRECTED:
            write_records(alice, {**grams, "N12": 2900})
        write_records(bob, {**kilograms, "B1": 3.1})
    sync_devices(alice, bob, alice)
    rows = query_rows(bob, "SELECT tag, mass FROM nests") if IS_GEOPACKAGE else (bob.directory / "nests.csv").read_text().split()
    print(f"expected: a question\ngot: {rows[1:3]} ... {rows[-1]}\n{format_output(bob.run('conflicts'))}")
    return bool(list_conflicts(bob))


run_main(main)
