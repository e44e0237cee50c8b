"""Three tablets that send QField's requests and an office edit one GeoPackage, in a seeded random order and under faults.

The client follows `QfWebdavConnection` of QField (commit 1dfa8825) and the QtWebDAV library. It lists one directory at a time.
A download replaces every file. An upload sends each file whose time differs from the listed one, with no condition or lock,
and then gives each file that it tried the time of a second listing, whether or not that file arrived.

    qfield.py [--seeds FIRST LAST] [--steps COUNT] [--release-office] [--trace PREFIX] [TEST...]
"""

import argparse
import collections
import contextlib
import os
import pathlib
import random
import sys
import time
import unittest

from camp import CampTest, add_nests, create_geopackage, edit_database, list_names, read_nests

DATABASE = "nests.gpkg"
OPTIONS = argparse.Namespace()


class DaemonStopped(Exception):
    pass


class Tablet:
    def __init__(self, client):
        self.client, self.files, self.times, self.sent = client, {}, {}, []
        self.has_unsent_edit = False
        self.outcomes = collections.Counter()

    def list_tree(self, prefix=""):
        entries = {}
        for name, entry in self.client.list_directory(prefix).items():
            path = prefix + name
            entries |= {f"{path}/": entry, **self.list_tree(f"{path}/")} if entry.is_directory else {path: entry}
        return entries

    def write(self, path, content):
        self.files[path], self.times[path], self.has_unsent_edit = content, None, True

    def download(self, is_stored=lambda: True):
        for path, entry in self.list_tree().items():
            if not entry.is_directory and (response := self.client.request("GET", path)).status == 200 and is_stored():
                self.files[path], self.times[path] = response.body, entry.modified

    def upload(self, rng, inject_fault=lambda path, content: False):
        listed = self.list_tree()
        paths = [path for path in self.files if path not in listed or listed[path].modified != self.times[path]]
        rng.shuffle(paths)
        for directory in {path.rsplit("/", 1)[0] + "/" for path in paths if "/" in path} - set(listed):
            assert self.client.request("MKCOL", directory).status in (201, 405)
        has_failed = False
        for path in paths:
            if inject_fault(path, self.files[path]):
                has_failed = True
            else:
                self.outcomes[self.client.put(path, self.files[path])] += 1
                self.sent.append((path, self.files[path]))
        listed = self.list_tree()
        self.times |= {path: listed[path].modified for path in paths if path in listed}
        self.has_unsent_edit = has_failed


class QFieldTest(CampTest):
    def test_every_feature_ends_once(self):
        for seed in range(OPTIONS.seeds[0], OPTIONS.seeds[1] + 1):
            with self.subTest(seed=seed):
                self.run_season(random.Random(seed), has_corrections=seed % 2 == 1)
            self.doCleanups()

    def test_copied_id_names_its_feature_or_is_a_conflict(self):
        for seed in range(OPTIONS.seeds[0], OPTIONS.seeds[1] + 1):
            with self.subTest(seed=seed):
                self.run_copied_id(random.Random(seed))
            self.doCleanups()

    def run_copied_id(self, rng):
        """One tablet names one photograph after an id that it sees, since the first question would hide further faults."""
        self.expected, self.photographs = {"old": "new"}, {}
        self.create_camp({DATABASE: create_geopackage(self.expected)})
        tablets = [Tablet(self.pair(name)) for name in ("ta", "tb", "tc")]
        for tablet in tablets:
            tablet.download()
        copy_step, copied = rng.randrange(4, 14), None
        for step in range(18):
            tablet = rng.choice(tablets)
            if step == copy_step:
                fid, name, _ = read_nests(tablet.files[DATABASE])[-rng.choice([1, 1, 2]) :][0]
                tablet.write(f"DCIM/nest_{fid}.jpg", name.encode())
                copied = (fid, name)
            match rng.choices(["edit", "upload", "download", "office", "sync"], [4, 5, 3, 1, 2])[0]:
                case "edit":
                    self.edit_files(rng, tablet.client.user, tablet.files[DATABASE], tablet.write, False)
                case "upload":
                    tablet.upload(rng)
                case "download":
                    tablet.download(lambda: not tablet.has_unsent_edit and rng.random() < 0.8)
                case "office":
                    self.edit_files(rng, "of", (self.office.directory / DATABASE).read_bytes(), self.office.write, False)
                    self.office.run("commit")
                case "sync":
                    self.converge()
        for tablet in tablets:
            tablet.upload(rng)
        self.converge()
        has_conflict = bool(self.office.get_json("conflicts")["conflicts"])
        print(f"copied {copied}, conflict: {has_conflict}", file=sys.stderr)
        if not has_conflict:
            rows = read_nests((self.office.directory / DATABASE).read_bytes())
            self.assertEqual(sorted(name for _, name, _ in rows), sorted(self.expected))
            self.assertIn(copied, [row[:2] for row in rows])

    def run_season(self, rng, has_corrections):
        """Only a feature's author corrects or deletes it, so no two edits contradict each other."""
        self.expected = {f"old{index}": "new" for index in range(rng.choice([0, 10, 200]))}
        self.photographs = {}
        self.create_camp({DATABASE: create_geopackage(self.expected)})
        self.observer = self.pair("observer", "--read-only")
        tablets = [Tablet(self.pair(name)) for name in ("ta", "tb", "tc")]
        for tablet in tablets:
            tablet.download()
        for _ in range(OPTIONS.steps):
            tablet = rng.choice(tablets)
            (action,) = rng.choices(["edit", "upload", "download", "repeat", "office", "sync", "restart"], [8, 7, 5, 1, 2, 3, 1])
            match action:
                case "edit":
                    self.edit_files(rng, tablet.client.user, tablet.files[DATABASE], tablet.write, has_corrections)
                case "upload":
                    # While the daemon is down, the remaining requests fail too.
                    with contextlib.suppress(DaemonStopped):
                        tablet.upload(rng, lambda path, content: rng.random() < 0.25 and self.cut_upload(rng, tablet, path, content))
                case "download":
                    # The user knows that a download replaces unsent edits. One that is cut replaces nothing.
                    tablet.download(lambda: not tablet.has_unsent_edit and rng.random() < 0.8)
                case "repeat" if tablet.sent:
                    self.assertEqual(tablet.client.put(*rng.choice(tablet.sent[-8:])), "unchanged")
                case "office":
                    content = (self.office.directory / DATABASE).read_bytes()
                    self.edit_files(rng, "of", content, self.office.write, has_corrections)
                    self.office.run("commit")
                case "sync":
                    self.office.run("sync", expected=(0, 3))
                case "restart":
                    self.restart_daemon()
            if OPTIONS.trace:
                files = (tablet.files[DATABASE], self.observer.get(DATABASE))
                rows = [[row for row in read_nests(content) if row[1].startswith(OPTIONS.trace)][:8] for content in files]
                print(action, tablet.client.user, tablet.has_unsent_edit, dict(tablet.outcomes), *rows)
        for tablet in tablets:
            tablet.upload(rng)
        self.converge()
        self.check_result(tablets, has_corrections)

    def edit_files(self, rng, author, content, write, has_corrections):
        own = [name for name in list_names(content) if name.startswith(author) and self.expected.get(name)]
        if has_corrections and own and rng.random() < 0.4:
            name, state = rng.choice(own), rng.choice([None, f"state{rng.randrange(10**9)}"])
            statement = f"UPDATE nests SET state = '{state}'" if state else "DELETE FROM nests"
            write(DATABASE, edit_database(content, f"{statement} WHERE name = '{name}'"))
            self.expected[name] = state
            return
        names = [f"{author}{len(self.expected) + index}x" for index in range(rng.choice([1, 1, 2, 9]))]
        self.expected |= dict.fromkeys(names, "new")
        write(DATABASE, add_nests(content, *names))
        self.photographs[f"DCIM/{names[0]}.jpg"] = photograph = rng.randbytes(6000)
        write(f"DCIM/{names[0]}.jpg", photograph)

    def cut_upload(self, rng, tablet, path, content):
        """Loses the end of the request, its response, or the daemon at some point of the commit."""
        fault = rng.choice(["request", "response", "daemon"])
        with tablet.client.start_request("PUT", path, content, rng.randrange(len(content)) if fault == "request" else None) as connection:
            if fault == "daemon":
                time.sleep(rng.choice([0.001, 0.003, 0.01, 0.03]) * rng.random())
                self.restart_daemon()
                raise DaemonStopped
            connection.shutdown(1)
            with contextlib.suppress(OSError):
                connection.recv(1)
        return True

    def check_result(self, tablets, has_corrections):
        outcomes = sum((tablet.outcomes for tablet in tablets), collections.Counter())
        conflicts = self.office.get_json("conflicts")["conflicts"]
        others = [path for path in self.office.get_tree() if path.endswith(".gpkg") and path != DATABASE]
        print(f"{len(self.expected)} features, {dict(outcomes)}, {len(conflicts)} conflicts, other databases: {others}", file=sys.stderr)
        for device in (self.office, self.laptop):
            for path, content in self.photographs.items():
                self.assertEqual((device.directory / path).read_bytes(), content, path)
        expected = sorted((name, state) for name, state in self.expected.items() if state)
        if conflicts or others:
            self.assertTrue(has_corrections, "additions alone are never in doubt")
            self.assertTrue(conflicts or any("in doubt" in notice for notice in self.list_notices()))
            rows = {row[1:] for path in [DATABASE, *others] for row in read_nests((self.office.directory / path).read_bytes())}
            self.assertLessEqual(set(expected), rows)
            return
        contents = [(device.directory / DATABASE).read_bytes() for device in (self.office, self.laptop)]
        for content in [*contents, *(tablet.client.get(DATABASE) for tablet in tablets)]:
            actual = collections.Counter(row[1:] for row in read_nests(content))
            self.assertEqual((actual - collections.Counter(expected), collections.Counter(expected) - actual), ({}, {}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--seeds", nargs=2, type=int, default=[0, 3])
    parser.add_argument("--steps", type=int, default=60)
    parser.add_argument("--release-office", action="store_true", help="the office runs the program in GANNET_0_4_0")
    parser.add_argument(
        "--trace", metavar="PREFIX", help="print the features with this prefix on the tablet and the laptop after each step"
    )
    _, test_names = parser.parse_known_args(namespace=OPTIONS)
    if OPTIONS.release_office:
        QFieldTest.office_program = pathlib.Path(os.environ["GANNET_0_4_0"])
    unittest.main(argv=sys.argv[:1] + test_names)
