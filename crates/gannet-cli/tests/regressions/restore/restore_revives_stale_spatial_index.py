# Bug: files-4
# Requires: ogr2ogr
"""OF-6: `restore` of a deleted shapefile also brings back a .qix that an earlier edit had removed. Requires GDAL's tools.

The set then mixes two versions, and spatial queries omit features with no error. --control creates no index.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
shapefile_path = alice.directory / "nests.shp"


def append_points(coordinates):
    (root / "points.csv").write_text("WKT,name\n" + "".join(f"POINT ({value} {value}),n{value}\n" for value in coordinates))
    subprocess.run(["ogr2ogr", "-append", "-nln", "nests", shapefile_path, root / "points.csv"], check=True, capture_output=True)
    alice.run_command("commit")


def count_features(device):
    """Returns the number of features that a query of the whole extent finds."""
    output = subprocess.run(
        ["ogrinfo", "-ro", "-al", "-q", "-spat", "-1", "-1", "999", "999", device.directory / "nests.shp"],
        check=True,
        capture_output=True,
        text=True,
    ).stdout
    return output.count("OGRFeature")


append_points(range(20))
if not IS_CONTROL:
    subprocess.run(["ogrinfo", shapefile_path, "-sql", "CREATE SPATIAL INDEX ON nests"], check=True, capture_output=True)
    alice.run_command("commit")
append_points([*range(100, 130), 5000])
require_condition(alice.read_file("nests.qix") is None and count_features(alice) == 50, "GDAL must remove nests.qix when it appends")
expected_paths = alice.list_files()
for path in expected_paths:
    (alice.directory / path).unlink()
alice.run_command("commit")
alice.run_command("restore", "nests.shp")
sync_devices(alice, bob)
report_result(
    count_features(bob) == 50,
    f"{expected_paths}, 50 features in the query",
    f"{bob.list_files()}, {count_features(bob)} features in the query, status {bob.get_status()}",
)
