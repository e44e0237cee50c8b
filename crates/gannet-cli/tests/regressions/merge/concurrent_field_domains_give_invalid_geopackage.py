# Bug: merge-18
# Requires: ogr2ogr
"""Two devices each add their first field domain with GDAL. The merge registers the `gpkg_schema` extension twice.

GDAL's validator then fails the file with requirement 141. The script needs a Python with the `osgeo` package,
which it looks for beside ogr2ogr.
--control: only Alice adds a domain, and Bob adds a feature.
"""

import pathlib
import shutil

from survey import *

PYTHON = pathlib.Path(shutil.which("ogr2ogr")).with_name("python3")
ADD_DOMAIN = """
import sys
from osgeo import gdal, ogr
dataset = gdal.OpenEx(sys.argv[1], gdal.OF_VECTOR | gdal.OF_UPDATE)
assert dataset.AddFieldDomain(ogr.CreateCodedFieldDomain(sys.argv[2], "", ogr.OFTString, ogr.OFSTNone, {"a": "A"}))
del dataset
"""


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: append_features(device, create_nests("base-1", "base-2")))
    run_program(PYTHON, "-c", ADD_DOMAIN, alice.directory / GEOPACKAGE, "species")
    if IS_CONTROL:
        append_features(bob, create_nests("bob-1"))
    else:
        run_program(PYTHON, "-c", ADD_DOMAIN, bob.directory / GEOPACKAGE, "stages")
    sync_devices(alice, bob, alice)
    result = subprocess.run(
        [PYTHON, "-m", "osgeo_utils.samples.validate_gpkg", alice.directory / GEOPACKAGE], capture_output=True, text=True
    )
    [(row_count,)] = query_rows(alice, "SELECT count(*) FROM gpkg_extensions WHERE extension_name = 'gpkg_schema'")
    print("expected: 2 rows for gpkg_schema in gpkg_extensions")
    print("got:", row_count, "rows; validator:", result.stderr.strip().splitlines()[-1:] or "valid")
    return row_count == 2


run_main(main)
