"""Each client is an editor of its own: bases, doubt, copied ids, file sets and purges."""

import os
import random
import sqlite3
import struct
import unittest
from contextlib import closing

import driver

from camp import CampTest, add_nests, create_geopackage, edit_database, list_names, read_nests, wait_until

BASE = create_geopackage([f"old{index}" for index in range(10)])


def create_shapefile(*names):
    """Returns the parts of a point layer with a feature for each of `names`."""

    def encode_header(length):
        return struct.pack(">i20xi", 9994, length // 2) + struct.pack("<ii64x", 1000, 1)

    points = [struct.pack(">ii", index + 1, 10) + struct.pack("<idd", 1, sum(name.encode()), len(name)) for index, name in enumerate(names)]
    offsets = [struct.pack(">ii", 50 + 14 * index, 10) for index in range(len(names))]
    table_header = struct.pack("<B3xIHH20x", 3, len(names), 65, 9) + struct.pack("<11sc4xB15x", b"name", b"C", 8) + b"\r"
    return {
        "sites.shp": encode_header(100 + 28 * len(names)) + b"".join(points),
        "sites.shx": encode_header(100 + 8 * len(names)) + b"".join(offsets),
        "sites.dbf": table_header + b"".join(b" " + name.encode().ljust(8) for name in names) + b"\x1a",
    }


class EditorTest(CampTest):
    def start_tablets(self, count, files=None):
        files = files or {"nests.gpkg": BASE}
        self.create_camp(files)
        tablets = [self.pair(name) for name in "abc"[:count]]
        for tablet in tablets:
            for path, content in files.items():
                self.assertEqual(tablet.get(path), content)
        return tablets

    def read_office_file(self, path="nests.gpkg"):
        self.converge()
        return (self.office.directory / path).read_bytes()

    def check_nests(self, *added):
        expected = sorted([*list_names(BASE), *added])
        self.assertEqual(list_names(self.read_office_file()), expected)
        self.assertEqual(list_names((self.laptop.directory / "nests.gpkg").read_bytes()), expected)
        self.assertEqual(self.list_conflicts(), [])

    def list_conflicts(self):
        self.converge()
        return [conflict["path"] for conflict in self.office.get_json("conflicts")["conflicts"]]

    def test_two_tablets_and_the_office_keep_all_features(self):
        a, b = self.start_tablets(2)
        self.edit_in_office({"nests.gpkg": add_nests(BASE, "office")})
        edited = add_nests(BASE, "a1", "a2")
        self.assertEqual([a.put("nests.gpkg", edited), b.put("nests.gpkg", add_nests(BASE, "b1"))], ["committed"] * 2)
        self.assertEqual(set(a.list_directory()), {"nests.gpkg"})
        self.assertEqual([a.put("nests.gpkg", content) for content in (edited, BASE)], ["unchanged"] * 2)
        self.restart_daemon()
        a.put("nests.gpkg", add_nests(edited, "a3"))
        b.put("nests.gpkg", add_nests(b.get("nests.gpkg"), "b2"))
        self.check_nests("office", "a1", "a2", "a3", "b1", "b2")

    def test_download_does_not_prove_the_base(self):
        (a,) = self.start_tablets(1)
        self.edit_in_office({"nests.gpkg": add_nests(BASE, "office")})
        tag = a.request("GET", "nests.gpkg").headers["ETag"]
        self.assertEqual(a.put("nests.gpkg", add_nests(BASE, "a1"), If_Match=tag), "committed")
        self.check_nests("office", "a1")

    def test_history_supplies_a_base_that_was_not_stored(self):
        (a,) = self.start_tablets(1)
        driver.kill(self.daemon)
        # The write before the commit succeeds, and the one after it fails, as if the daemon had been killed between them.
        (state_path,) = self.laptop.home.glob("repositories/*.editors/*/state.sqlite")
        with closing(sqlite3.connect(state_path)) as state:
            state.executescript(
                """CREATE TABLE writes (path TEXT);
                CREATE TRIGGER fault AFTER INSERT ON bases BEGIN
                    SELECT raise(ABORT, 'fault') FROM writes; INSERT INTO writes VALUES (new.path);
                END"""
            )
            self.start_daemon()
            edited = add_nests(BASE, "a1")
            a.put("nests.gpkg", edited)
            driver.kill(self.daemon)
            self.assertIn("cannot finish a committed upload", (self.root / "daemon.log").read_text())
            state.execute("DROP TRIGGER fault")
        self.start_daemon()
        self.edit_in_office({"nests.gpkg": add_nests(self.read_office_file(), "office")})
        a.put("nest_3.jpg", b"photograph")
        a.put("nests.gpkg", add_nests(edited, "a2"))
        self.check_nests("a1", "a2", "office")

    def test_large_database_is_compared_by_pages(self):
        rows = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 130) SELECT i, zeroblob(1 << 20) FROM n"
        large = edit_database(BASE, f"CREATE TABLE tiles (id INTEGER PRIMARY KEY, data BLOB); INSERT INTO tiles {rows}")
        a, b = self.start_tablets(2, {"nests.gpkg": large})
        self.edit_in_office({"nests.gpkg": add_nests(large, "office")})
        downloaded, _ = a.get("nests.gpkg"), b.get("nests.gpkg")
        self.assertEqual([a.put("nests.gpkg", add_nests(downloaded, "a")), b.put("nests.gpkg", add_nests(large, "b"))], ["committed"] * 2)
        self.check_nests("office", "a", "b")

    def test_compacted_laptop_merges_offline(self):
        (a,) = self.start_tablets(1)
        for count in range(1, 4):
            # Each is stored whole, so that no delta keeps the tablet's base.
            names = [random.Random(count).randbytes(60_000).hex()]
            self.edit_in_office({"nests.gpkg": add_nests(BASE, *names)})
            self.laptop.write("nests.gpkg", add_nests(BASE, *names, "laptop"))
            self.converge()
        self.laptop.run("compact")
        self.relay.stop()
        a.get("nests.gpkg")
        self.assertEqual(a.put("nests.gpkg", add_nests(BASE, "a")), "committed")
        self.assertEqual(list_names(a.get("nests.gpkg")), sorted([*list_names(BASE), *names, "laptop", "a"]))

    def test_upload_from_a_released_base_loses_nothing(self):
        a, b = self.start_tablets(2)
        for count in range(3):
            self.edit_in_office({"nests.gpkg": create_geopackage([random.Random(count).randbytes(60_000).hex(), "office"])})
        self.office.run("retention", "set", "--versions", "0")
        self.converge()
        self.laptop.run("release", "approve", "--all")
        self.assertIn(b"released", self.laptop.run("cat", "nests.gpkg", "--at", self.read_history()[-1]["id"], expected=(1,)).stderr)
        b.get("nests.gpkg")
        self.assertEqual([a.put("nests.gpkg", add_nests(BASE, "a")), b.put("nests.gpkg", add_nests(BASE, "b"))], ["committed", "renamed"])
        self.assertEqual(self.list_conflicts(), ["nests.gpkg"])
        names = {name for path in self.office.get_tree() for name in list_names((self.office.directory / path).read_bytes())}
        self.assertLessEqual({"office", "a", "b"}, names)

    def test_base_outlasts_a_time_as_reader(self):
        (a,) = self.start_tablets(1)
        edited = add_nests(BASE, "a1")
        self.office.run("member", "role", "laptop", "reader")
        self.edit_in_office({"nests.gpkg": add_nests(BASE, "office")})
        self.assertEqual(a.request("PUT", "nests.gpkg", edited).status, 403)
        self.office.run("member", "role", "laptop", "writer")
        self.edit_in_office({})
        self.assertEqual(a.put("nests.gpkg", edited), "committed")
        self.check_nests("office", "a1")

    def test_upload_that_a_removal_excluded_is_shared_after_the_laptop_returns(self):
        (a,) = self.start_tablets(1)
        self.office.run("member", "remove", "laptop")
        edited = add_nests(BASE, "a1")
        self.relay.stop()
        self.assertEqual(a.put("nests.gpkg", edited), "committed")
        driver.kill(self.daemon)
        self.relay.start()
        self.office.run("member", "add", self.laptop.key, "--name", "laptop")
        self.edit_in_office({"nests.gpkg": add_nests(BASE, "office")})
        self.start_daemon()
        self.assertEqual(a.put("nests.gpkg", add_nests(edited, "a2")), "committed")
        self.converge()
        names = [name for path in self.office.get_tree() for name in list_names((self.office.directory / path).read_bytes())]
        self.assertLessEqual({"office", "a1", "a2"}, set(names))
        self.assertTrue(names.count("a1") == 1 or self.list_conflicts(), names)

    def test_second_copy_and_intermediate_copy_lose_nothing(self):
        (a,) = self.start_tablets(1)
        intermediate = add_nests(BASE, "a1")
        a.put("nests.gpkg", add_nests(intermediate, "a2"))
        self.assertEqual(a.put("nests.gpkg", intermediate), "renamed")
        self.assertEqual(a.put("nests.gpkg", add_nests(BASE, "second")), "committed")
        self.check_nests("a1", "a2", "second")

    def test_client_deletes_and_corrects_what_it_uploaded_or_received(self):
        (a,) = self.start_tablets(1)
        content = BASE
        for edit in (
            lambda: add_nests(content, "wrong"),
            lambda: add_nests(edit_database(content, "DELETE FROM nests WHERE name = 'wrong'"), "right"),
            lambda: edit_database(content, "UPDATE nests SET state = 'empty' WHERE name = 'right'"),
            lambda: add_nests(content, "gone", "corrected"),
            lambda: edit_database(content, "DELETE FROM nests WHERE name = 'gone'; UPDATE nests SET state = 'full' WHERE fid = 14"),
        ):
            content = edit()
            self.assertEqual(a.put("nests.gpkg", content), "committed")
        self.edit_in_office({"nests.gpkg": add_nests(self.read_office_file(), "kept", "deleted")})
        self.assertEqual(a.put("nests.gpkg", edit_database(a.get("nests.gpkg"), "DELETE FROM nests WHERE name = 'deleted'")), "committed")
        self.check_nests("right", "corrected", "kept")

    def test_upload_in_doubt_gets_a_new_name_and_says_so(self):
        a, b = self.start_tablets(2, {"plan.bin": b"\0first"})
        self.edit_in_office({"plan.bin": b"\0office", "new.bin": b"\0office"})
        tag = b.request("GET", "plan.bin").headers["ETag"]
        a.get("plan.bin")
        response = a.request("PUT", "plan.bin", b"\0a1")
        self.assertEqual((response.status, response.headers["Location"]), (201, "/dav/survey/plan.from-a.bin"))
        self.assertEqual([a.put("plan.bin", b"\0a2"), a.put("new.bin", b"\0a3")], ["renamed"] * 2)
        self.assertEqual(b.put("plan.bin", b"\0b", If_Match=tag), "committed")
        expected = {"plan.bin": b"\0b", "plan.from-a.bin": b"\0a2", "new.bin": b"\0office", "new.from-a.bin": b"\0a3"}
        self.assertEqual({path: self.read_office_file(path) for path in a.list_directory()}, expected)
        self.assertIn("plan.from-a.bin", self.list_notices()[0])
        wait_until(lambda: b"plan.from-a.bin" in self.laptop.run("status", expected=None).stdout, "`status` has the notice")

    def test_table_whose_last_rows_were_replaced_is_in_doubt(self):
        head = b"site,count,observer\nnorth,1,ann\nsouth,2,bob\n"
        (a,) = self.start_tablets(1, {"counts.csv": head})
        outcomes = [a.put("counts.csv", head + row) for row in (b"east,3,ann\n", b"east,4,ann\n", b"west,9,cat\n")]
        self.assertEqual(outcomes, ["committed", "committed", "renamed"])
        self.assertEqual(self.read_office_file("counts.csv"), head + b"east,4,ann\n")

    def test_abandoned_request_does_not_replace_a_later_upload(self):
        (a,) = self.start_tablets(1, {"counts.csv": b"site,count\n"})
        first = b"site,count\nnorth,1\n"
        with a.start_request("PUT", "counts.csv", first, -1) as connection:
            a.list_directory()
            a.put("counts.csv", first + b"south,2\n")
            connection.sendall(first[-1:])
            self.assertIn(b" 409", connection.recv(12))
        self.assertEqual(self.read_office_file("counts.csv"), first + b"south,2\n")

    def test_deletion_spares_an_unread_update_and_stale_upload_revives_nothing(self):
        (a,) = self.start_tablets(1, {"d/kept.txt": b"1\n", "gone.txt": b"1\n"})
        self.edit_in_office({"d/kept.txt": b"1\n2\n", "gone.txt": None})
        self.assertEqual([a.request("DELETE", path).status for path in ("d/kept.txt", "d")], [409, 409])
        self.assertEqual(a.put("gone.txt", b"1\n"), "unchanged")
        self.assertEqual(set(a.list_directory()), {"d"})
        a.get("d/kept.txt")
        self.assertEqual(a.request("DELETE", "d/kept.txt").status, 204)
        self.assertEqual(a.list_directory("d/"), {})

    def test_save_through_a_temporary_file_is_an_edit(self):
        (a,) = self.start_tablets(1)
        self.edit_in_office({"nests.gpkg": add_nests(BASE, "office")})
        self.assertEqual([a.put(path, add_nests(BASE, "a1")) for path in ("nests.gpkg.part", "nests.gpkg-wal")], ["private", "discarded"])
        self.assertEqual(set(self.pair("other").list_directory()), {"nests.gpkg"})
        self.assertEqual(a.transfer("MOVE", "nests.gpkg.part", "nests.gpkg").status, 204)
        self.assertEqual(set(a.list_directory()), {"nests.gpkg"})
        self.check_nests("office", "a1")

    def test_unselected_database_is_merged_for_its_reader(self):
        self.create_camp({"nests.gpkg": BASE, "other.txt": b"x"}, clone_options=["--no-content"])
        self.laptop.run("pin", "other.txt")
        self.edit_in_office({"nests.gpkg": add_nests(BASE, "office")})
        self.office.run("member", "add", (third := driver.Device(self.root, "third")).key)
        self.office.run("sync")
        third.run("clone", self.url, third.directory)
        third.write("nests.gpkg", add_nests(self.read_office_file(), "third"))
        self.office.write("nests.gpkg", add_nests(self.read_office_file(), "later"))
        third.run("sync")
        self.converge()
        tablet = self.pair("tablet")
        self.assertEqual(set(tablet.list_directory()), {"nests.gpkg", "other.txt"})
        self.assertEqual(list_names(tablet.get("nests.gpkg")), sorted([*list_names(BASE), "office", "third", "later"]))

    def test_tablet_reads_the_laptops_version_while_an_update_is_absent(self):
        (a,) = self.start_tablets(1)
        self.office.run("priority", "nests.gpkg", "hold")
        self.office.write("nests.gpkg", add_nests(BASE, *(f"office{index}" for index in range(300))))
        self.converge()
        self.assertEqual((a.list_directory()["nests.gpkg"].size, a.get("nests.gpkg")), (len(BASE), BASE))

    def test_photograph_named_after_a_renumbered_nest_is_a_conflict(self):
        for path, content in [("DCIM/nest_11.jpg", b"photograph"), ("DCIM/eggs.csv", b"nest_id,eggs\n11,3\n")]:
            for is_edited_again in (False, True):
                with self.subTest(path=path, is_edited_again=is_edited_again):
                    tablets = dict(zip("ab", self.start_tablets(2), strict=True))
                    for name, tablet in tablets.items():
                        tablet.put("nests.gpkg", add_nests(BASE, name))
                    merged = self.read_office_file()
                    (renumbered,) = [name for fid, name, _ in read_nests(merged) if fid == 12]
                    if is_edited_again:
                        self.edit_in_office({"nests.gpkg": add_nests(merged, "office")})
                    tablets[renumbered].request("MKCOL", "DCIM")
                    tablets[renumbered].put(path, content)
                    self.assertEqual(self.list_conflicts(), ["nests.gpkg"])
                    question = self.office.run("conflicts").stdout.decode()
                    self.assertIn(f"11 of {renumbered} (through laptop) becomes 12", question)
                    self.assertIn(f"by {renumbered} (through laptop)", question)

    def test_photograph_named_after_the_merged_file_is_no_conflict(self):
        a, b = self.start_tablets(2)
        a.put("nests.gpkg", add_nests(BASE, "a"))
        b.put("nests.gpkg", add_nests(BASE, "b"))
        merged = b.get("nests.gpkg")
        b.put("nests.gpkg", edit_database(merged, "UPDATE nests SET state = 'photographed' WHERE fid = 12"))
        for path in ("nest_12.jpg", "nest_3.jpg", "nests_20270110143000.jpg", "IMG_11.jpg"):
            b.put(path, path.encode())
        self.check_nests("a", "b")
        self.assertEqual([len(operation["changes"]) for operation in self.read_history()[:4]], [1, 1, 2, 2])

    def test_tablets_upload_does_not_stand_for_the_laptops_own_database(self):
        """The laptop names a photograph after a merged id, which the tablet's later upload and the office's edit change."""
        a, b = self.start_tablets(2)
        a.put("nests.gpkg", add_nests(BASE, "a"))
        b.put("nests.gpkg", add_nests(BASE, "b"))
        self.converge()
        owners = {fid: name for fid, name, _ in read_nests((self.laptop.directory / "nests.gpkg").read_bytes())}
        self.laptop.write("nest_12.jpg", b"photograph")
        self.laptop.run("commit")
        for tablet, name in ((a, "a"), (b, "b")):
            tablet.put("nests.gpkg", add_nests(BASE, name, f"{name}2"))
        merged = {fid: name for fid, name, _ in read_nests(self.read_office_file())}
        self.assertTrue(merged.get(12) == owners[12] or self.list_conflicts() == ["nests.gpkg"])

    def test_shapefile_is_committed_whole_against_the_clients_version(self):
        a, b = self.start_tablets(2, create_shapefile("old"))
        versions = [create_shapefile("old", name) for name in ("a", "bb")]
        self.assertEqual([a.put(*part) for part in versions[0].items()], ["incomplete", "incomplete", "committed"])
        self.assertEqual([len(operation["changes"]) for operation in self.read_history()], [3, 3])
        # Its offset table equals that of the other tablet.
        self.assertEqual(b.put("sites.shx", versions[1]["sites.shx"]), "unchanged")
        self.assertEqual(b.put("sites.dbf", versions[1]["sites.dbf"]), "incomplete")
        self.restart_daemon()
        self.assertIn("sites.dbf", self.list_notices()[0])
        self.assertEqual(b.put("sites.shp", versions[1]["sites.shp"]), "committed")
        self.assertEqual(self.list_notices(), [])
        self.converge()
        sets = {}
        for path in self.office.get_tree():
            stem, extension = path.rsplit(".", 1)
            sets.setdefault(stem, {})[f"sites.{extension}"] = (self.office.directory / path).read_bytes()
        self.assertCountEqual(sets.values(), versions)

    def test_new_shapefile_appears_whole(self):
        (a,) = self.start_tablets(1)
        parts = create_shapefile("one", "two")
        self.assertEqual([a.put(*part) for part in parts.items()], ["incomplete", "incomplete", "committed"])
        self.assertEqual([a.put("sites.prj", b"WGS 84"), a.put("readings.dat", b"1")], ["committed"] * 2)
        self.assertEqual({path: self.read_office_file(path) for path in parts}, parts)
        self.assertEqual(self.list_conflicts(), [])

    def test_purge_erases_private_files_and_refuses_stale_uploads(self):
        secret = random.Random(1).randbytes(4000).hex()
        purged = add_nests(BASE, secret)
        (a,) = self.start_tablets(1, {"nests.gpkg": purged})
        a.put("nests.gpkg~", purged)
        self.edit_in_office({"nests.gpkg": BASE})
        self.office.run("purge", "nests.gpkg", "--keep-current")
        self.converge()
        for directory, _, names in os.walk(self.laptop.home):
            for path in (os.path.join(directory, name) for name in names):
                if os.path.isfile(path):
                    with open(path, "rb") as file:
                        self.assertNotIn(secret[:100].encode(), file.read(), path)
        self.assertEqual(a.put("nests.gpkg", purged), "unchanged")
        for path, content in [("nests.gpkg", add_nests(purged, "a1")), ("backup.gpkg", purged)]:
            self.assertEqual(a.request("PUT", path, content).status, 409)
        self.assertEqual(a.put("nests.gpkg", add_nests(a.get("nests.gpkg"), "a2")), "committed")
        self.assertEqual(set(a.list_directory()), {"nests.gpkg"})
        self.check_nests("a2")
        self.assertIn("purged", self.list_notices()[-1])


if __name__ == "__main__":
    unittest.main()
