"""Credentials, refusals, listings, ranges and fetches."""

import random
import re
import subprocess
import time
import unittest

import driver

from camp import CampTest, Client, wait_until

CONTENT = random.Random(1).randbytes(5_000_000)


class ProtocolTest(CampTest):
    def test_changes_reach_the_office_under_the_clients_name(self):
        self.create_camp({"notes/a.txt": b"a"})
        tablet = self.pair("tablet-1")
        self.assertEqual(tablet.request("MKCOL", "DCIM").status, 201)
        self.assertEqual(tablet.request("MKCOL", "DCIM").status, 405)
        self.assertEqual(tablet.put("DCIM/one.jpg", CONTENT), "committed")
        self.assertEqual(tablet.transfer("COPY", "DCIM", "copy").status, 201)
        self.assertEqual(tablet.transfer("MOVE", "notes/a.txt", "copy/b.txt").status, 201)
        self.assertEqual(tablet.transfer("MOVE", "copy", "DCIM", Overwrite="F").status, 412)
        self.assertEqual(tablet.transfer("MOVE", "copy", "moved").status, 201)
        self.assertEqual(tablet.request("DELETE", "DCIM").status, 204)
        self.assertEqual(set(tablet.list_directory()), {"moved", "notes"})
        self.converge()
        self.assertEqual(set(self.office.get_tree()), {"moved/one.jpg", "moved/b.txt"})
        self.assertTrue(self.office.has_content(CONTENT))
        self.assertEqual([operation["editor"] for operation in self.read_history()], ["tablet-1"] * 5 + [None])

    def test_refusals_change_nothing(self):
        self.create_camp({"a.txt": b"a", "d/b.txt": b"b"}, daemon_options=["--gateway-max-upload", "1MB"])
        self.laptop.run("init", self.root / "other", "--name", "other")
        tablet, reader = self.pair("tablet"), self.pair("reader", "--read-only")
        link = self.laptop.get_json("invite", "create", "--name", "guest", "--role", "reader")["invitation"]
        history = self.read_history()
        self.assertEqual(tablet.request("PUT", "link.txt", f"Join: {link}".encode()).status, 403)
        self.assertEqual(tablet.request("PUT", "copy.key", (self.laptop.home / "device.key").read_bytes()).status, 403)
        self.assertEqual(Client(self.port, "tablet", reader.password).request("PUT", "a.txt", CONTENT).status, 401)
        self.assertEqual(reader.get("a.txt"), b"a")
        for method in ("PUT", "DELETE", "MKCOL", "LOCK", "PROPPATCH"):
            self.assertEqual(reader.request(method, "a.txt").status, 403, method)
        self.assertEqual(set(tablet.list_directory("/dav/")), {"survey"})
        for path, status in [
            ("/dav/survey/../other/x", 403),
            ("/dav/survey/%2e%2e/%2e%2e/x", 403),
            ("/dav/survey/d%2f..%2f..%2fx", 403),
            ("/dav/survey/x%00", 400),
            ("/dav/survey/%ff", 400),
            ("/dav/other/x", 404),
            ("/x", 404),
            ("/dav/survey", 405),
            (".gannet/state.sqlite", 403),
            ("d/.GANNET", 403),
            (".git/config", 403),
            ("d/.gannet-directory", 403),
            ("d", 405),
            ("absent/x", 409),
            ("a.txt/x", 409),
            ("x" * 256, 414),
        ]:
            self.assertEqual(tablet.request("PUT", path, b"x").status, status, path)
            self.assertGreaterEqual(tablet.transfer("MOVE", "d/b.txt", path).status, 400, path)
        self.assertEqual(tablet.request("GET", ".gannet/repository").status, 403)
        self.assertEqual(tablet.request("DELETE", "").status, 403)
        self.assertEqual(tablet.request("PROPFIND", "", Depth="2").status, 400)
        self.assertEqual(tablet.request("PROPFIND", "", CONTENT[:70_000]).status, 413)
        self.assertEqual(tablet.request("PUT", "a.txt", CONTENT).status, 413)
        self.assertEqual(tablet.request("PUT", "a.txt", iter([CONTENT])).status, 413)
        self.assertEqual(tablet.request("PUT", "a.txt", b"x", Content_Range="bytes 0-0/9").status, 400)
        self.assertEqual(tablet.request("PUT", "a.txt", b"x", If_None_Match="*").status, 412)
        self.assertEqual(tablet.request("PUT", "a.txt", b"x", If_Match='"0"').status, 412)
        self.assertEqual(tablet.request("PUT", "a.txt", iter([b"x"]), X_Expected_Entity_Length="2").status, 400)
        self.assertEqual(tablet.request("PUT", "a.txt", b"x", If="(<unclosed").status, 400)
        # rclone deletes the file after a failed upload.
        self.assertEqual(tablet.request("DELETE", "a.txt").status, 409)
        with tablet.start_request("PUT", "cut.bin", CONTENT[:900_000], 800_000) as connection:
            connection.shutdown(1)
            self.assertNotIn(b" 20", connection.recv(12))
        with tablet.start_request("PUT", "late.bin", b"ab", 1) as connection:
            self.laptop.run("gateway", "remove", "tablet")
            connection.sendall(b"b")
            self.assertIn(b" 401", connection.recv(12))
        self.assertEqual(self.read_history(), history)

    def test_client_has_at_most_the_laptops_role(self):
        self.create_camp({"a.txt": b"a"})
        tablet = self.pair("tablet")
        self.office.run("member", "role", "laptop", "reader")
        self.edit_in_office({})
        self.assertEqual((tablet.get("a.txt"), tablet.request("PUT", "b.txt", b"b").status), (b"a", 403))
        self.office.run("member", "remove", "laptop")
        self.office.run("sync")
        wait_until(lambda: tablet.request("GET", "a.txt").status == 403, "the laptop learns of its removal")
        self.assertEqual(tablet.list_directory("/dav/"), {})

    def test_bare_repository_takes_uploads(self):
        self.create_camp({}, clone_options=["--bare"])
        tablet = self.pair("tablet", "survey")
        self.assertEqual((tablet.put("a.bin", CONTENT), tablet.get("a.bin")), ("committed", CONTENT))

    def test_deletion_spares_unlisted_files_and_most_of_a_repository(self):
        self.create_camp({"few/a.txt": b"a", **{f"many/{index}.txt": b"x" for index in range(30)}})
        tablet = self.pair("tablet")
        tablet.list_directory()
        self.edit_in_office({"few/b.txt": b"b"})
        self.assertEqual([tablet.request("DELETE", path).status for path in ("few", "many")], [409, 403])
        tablet.list_directory("few/")
        self.assertEqual(tablet.request("DELETE", "few").status, 204)
        self.assertEqual([tablet.request("DELETE", f"many/{index}.txt").status for index in range(30)], [204] * 17 + [403] * 13)
        self.assertIn("deletion was refused", self.list_notices()[0])

    def test_names_stay_text(self):
        names = ['<img src=x onerror="alert(1)">&amp;.html', "50% #1?.txt", "bell\x07\r\n.txt", "Røst 鳥.csv", "]]>"]
        self.create_camp(dict.fromkeys(names, b"<script>alert(1)</script>"))
        tablet = self.pair("tablet")
        self.assertEqual(set(tablet.list_directory()), set(names))
        self.assertNotIn(b"\x07", tablet.request("PROPFIND", "", Depth="1").body)
        for name in names:
            self.assertTrue(tablet.request("GET", name).headers["Content-Security-Policy"].startswith("sandbox"))

    def test_listing_of_a_large_tree_has_each_child_once(self):
        paths = [f"{name}/{index:04}.txt" for name in ("a", "a-b", "a/sub", "b") for index in range(700)] + ["a.txt", "a0", "a/z/z"]
        self.create_camp({})
        self.office.run("apply", stdin="".join(f'{{"path": "{path}", "text": "x"}}\n' for path in paths).encode())
        self.office.run("sync")
        self.laptop.run("sync")
        tablet = self.pair("tablet")
        for prefix in ("", "a/", "a/sub/", "a-b/", "b/"):
            expected = {path[len(prefix) :].split("/")[0] for path in paths if path.startswith(prefix)}
            self.assertEqual(set(tablet.list_directory(prefix)), expected, prefix)
        # Releases of QField before 2026 list in this way.
        urls = re.findall(r"<D:href>/dav/survey/([^<]*[^/<])<", tablet.request("PROPFIND", "/dav/", Depth="infinity").body.decode())
        self.assertEqual(sorted(urls), sorted(paths))

    def test_ranges_of_blocks_deltas_and_compacted_files(self):
        self.create_camp({"a.bin": CONTENT})
        tablet, rng = self.pair("tablet"), random.Random(2)

        def check_ranges(expected):
            self.assertEqual(tablet.get("a.bin"), expected)
            for start in (rng.randrange(len(expected)) for _ in range(10)):
                end = start + rng.choice([0, 5000, 3_000_000])
                response = tablet.request("GET", "a.bin", Range=f"bytes={start}-{end}")
                self.assertEqual((response.status, response.body), (206, expected[start : end + 1]))
            self.assertEqual(tablet.request("GET", "a.bin", Range="bytes=-7").body, expected[-7:])
            self.assertEqual(tablet.request("GET", "a.bin", Range="bytes=9000000-").status, 416)

        check_ranges(CONTENT)
        edited = CONTENT[:1000] + b"inserted" + CONTENT[1000:]
        self.edit_in_office({"a.bin": edited})
        check_ranges(edited)
        self.laptop.run("compact")
        self.restart_daemon()
        self.relay.stop()
        check_ranges(edited)

    def test_read_fetches_only_that_file_and_respects_holds(self):
        files = {name: CONTENT[index:][:300_000][::-1] + name.encode() for index, name in enumerate(["a.bin", "b.bin", "c.bin"])}
        self.create_camp(files, clone_options=["--no-content"])
        self.office.run("priority", "held.bin", "hold")
        self.office.write("held.bin", CONTENT)
        self.office.run("sync", expected=(0, 3))
        tablet = self.pair("tablet")
        wait_until(lambda: "held.bin" in tablet.list_directory(), "the operation arrives")
        self.assertEqual(tablet.request("HEAD", "b.bin").headers["Content-Length"], str(len(files["b.bin"])))
        wait_until(lambda: tablet.request("GET", "a.bin").body == files["a.bin"], "the file is served")
        wait_until(lambda: set(self.laptop.get_tree()) == {"a.bin"}, "only that file is checked out")
        response = tablet.request("GET", "held.bin", Range="bytes=0-0")
        self.assertEqual((response.status, response.headers["Retry-After"]), (503, "10"))
        self.relay.stop()
        self.restart_daemon()
        self.assertIn(b"no remote is connected", tablet.request("GET", "b.bin").body)
        self.relay.start()
        wait_until(lambda: "b.bin" in self.laptop.get_tree(), "the daemon fetches the file later")

    def test_lock_excludes_other_clients_until_it_expires(self):
        self.create_camp({"a.txt": b"a\n"})
        first, second = self.pair("first"), self.pair("second")
        body = b'<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>'
        token = first.request("LOCK", "a.txt", body).headers["Lock-Token"]
        self.assertEqual(second.request("PUT", "a.txt", second.get("a.txt") + b"b\n").status, 423)
        self.assertEqual(first.request("LOCK", "a.txt", If=f"({token})", Timeout="Second-1").status, 200)
        time.sleep(1.1)
        self.assertEqual(second.put("a.txt", b"a\nb\n"), "committed")

    def test_addresses_beyond_loopback_use_tls(self):
        subprocess.run(["ip", "address", "replace", "192.0.2.1/32", "dev", "lo"], check=True)
        self.create_camp({"a.txt": b"a"}, address="0.0.0.0")
        tablet = self.pair("tablet")
        endpoint = self.laptop.get_json("gateway", "list")["endpoints"][0]
        self.assertEqual(endpoint["url"], f"https://192.0.2.1:{self.port}/dav/")
        self.restart_daemon()

        def run_curl(*arguments):
            return subprocess.run(
                ["curl", "-s", "--noproxy", "*", "-u", f"tablet:{tablet.password}", *arguments], capture_output=True
            ).stdout

        self.assertEqual(run_curl("--cacert", endpoint["certificate_path"], endpoint["url"] + "survey/a.txt"), b"a")
        self.assertIn(b"uses TLS", run_curl(f"http://192.0.2.1:{self.port}/dav/survey/a.txt"))
        self.assertEqual(tablet.get("a.txt"), b"a")


class FullDiskTest(CampTest):
    def prepare_laptop(self):
        key = (self.laptop.home / "device.key").read_bytes()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m,mode=700", "none", self.laptop.home], check=True)
        self.addCleanup(subprocess.run, ["umount", "--lazy", self.laptop.home])
        (self.laptop.home / "device.key").touch(0o600)
        (self.laptop.home / "device.key").write_bytes(key)

    def test_full_disk_refuses_uploads_and_serves_reads(self):
        self.create_camp({"a.bin": CONTENT[:100_000], "b.bin": CONTENT[:200_000]})
        tablet = self.pair("tablet")
        tablet.get("a.bin")
        history = self.read_history()
        self.assertEqual(tablet.request("PUT", "large.bin", CONTENT * 9).status, 507)
        self.assertEqual(tablet.request("PUT", "large.bin", iter([CONTENT] * 9)).status, 507)
        filler = self.laptop.home / "filler"
        subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=4k"], capture_output=True)
        self.assertEqual(tablet.request("PUT", "a.bin", b"small").status, 507)
        self.assertEqual(tablet.get("b.bin"), CONTENT[:200_000])
        filler.unlink()
        self.assertEqual(self.read_history(), history)
        self.assertEqual(tablet.put("a.bin", b"small"), "committed")
        driver.kill(self.daemon)


if __name__ == "__main__":
    unittest.main()
