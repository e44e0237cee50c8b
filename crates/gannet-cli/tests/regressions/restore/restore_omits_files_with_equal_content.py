# Bug: files-3
"""WD-15, OF-6: `restore` silently omits a deleted file if any file with equal bytes was added after the first deletion.

Case 1: roads.* is deleted, and rivers.* is added with the same .prj. `restore roads.shp` omits roads.prj.
Case 2: plots/ once had a deletion, and only the .dbf of its shapefile was edited. After `rm -r plots`, `restore plots`
omits .shp, .shx and .prj, because their own first versions count as the targets of renames.
--control gives rivers.prj other bytes, and leaves out the earlier deletion.
"""

from mount_driver import *

EXTENSIONS = ("shp", "shx", "dbf", "prj")
root = create_root()
(alice,) = create_team(root, Relay(root), ["alice"])


def write_set(stem, projection):
    for extension in EXTENSIONS:
        alice.write_file(f"{stem}.{extension}", projection if extension == "prj" else f"{stem} {extension}")
    alice.run_command("commit")


write_set("roads", "WGS 84")
for extension in EXTENSIONS:
    (alice.directory / f"roads.{extension}").unlink()
alice.run_command("commit")
write_set("rivers", "ETRS89" if IS_CONTROL else "WGS 84")
print("restore roads.shp:", alice.run_command("restore", "roads.shp").text)

alice.write_file("plots/readme.txt", "plots")
alice.write_file("plots/draft.txt", "draft")
alice.run_command("commit")
if not IS_CONTROL:
    (alice.directory / "plots/draft.txt").unlink()
    alice.run_command("commit")
write_set("plots/nests", "UTM 30N")
alice.write_file("plots/nests.dbf", "edited attributes")
alice.run_command("commit")
shutil.rmtree(alice.directory / "plots")
alice.run_command("commit")
print("restore plots:", alice.run_command("restore", "plots").text)
alice.run_command("sync")

missing_paths = [
    f"{stem}.{extension}" for stem in ("roads", "plots/nests") for extension in EXTENSIONS if alice.read_file(f"{stem}.{extension}") is None
]
report_result(not missing_paths, "both shapefiles have all four parts", f"missing {missing_paths}, status {alice.get_status()}")
