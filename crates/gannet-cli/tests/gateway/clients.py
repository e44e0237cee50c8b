"""Real WebDAV clients against the gateway."""

import base64
import json
import os
import random
import re
import subprocess
import unittest

import driver
import page_driver

from camp import TIMEOUT_S, CampTest, add_nests, create_geopackage, list_names, wait_until

BASE = create_geopackage(["old"])
CONTENT = random.Random(1).randbytes(3_000_000)
MARKUP_NAME = "<img src=x onerror=alert(1)> 50% #1.html"
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}


class Browser(page_driver.Browser):
    def open_screen(self):
        pass

    def open_url(self, url):
        self.call_method("Page.navigate", url=url)

    def choose_files(self, *paths):
        element = self.call_method("Runtime.evaluate", expression="document.querySelector('input[type=file]')")["result"]
        self.call_method("DOM.setFileInputFiles", files=list(map(str, paths)), objectId=element["objectId"])


class ClientTest(CampTest):
    def start_client(self, files, **options):
        self.create_camp(files, **options)
        self.client, self.repository_url = self.pair("client"), f"http://127.0.0.1:{self.port}/dav/survey/"

    def run_program(self, *arguments, check=True, **variables):
        options = {"cwd": self.root, "env": ENVIRONMENT | variables, "timeout": TIMEOUT_S}
        result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, errors="replace", **options)
        self.assertFalse(check and result.returncode, result.stdout + result.stderr)
        return result.stdout

    def read_office_file(self, path):
        self.converge()
        return (self.office.directory / path).read_bytes()

    def test_litmus(self):
        self.start_client({"a.txt": b"a"})
        output = self.run_program("litmus", "--keep-going", self.repository_url, "client", self.client.password, check=False)
        print("\n".join(re.findall(r"summary for .*|WARNING.*", output)))
        self.assertEqual(len(re.findall("summary for", output)), 5, output)
        self.assertNotIn("FAIL", output)

    def test_rclone(self):
        self.start_client({"nests.gpkg": BASE, "media/a.bin": CONTENT}, daemon_options=["--gateway-max-upload", "4MB"])
        password = self.run_program("rclone", "obscure", self.client.password).strip()
        remote, local = f":webdav,url='{self.repository_url}',user=client,pass={password}:", self.root / "copy"

        def run_rclone(*arguments, **options):
            self.run_program("rclone", "--config", "", "--retries", 1, "--low-level-retries", 1, *arguments, **options)

        run_rclone("copy", remote, local)
        self.assertEqual((local / "media/a.bin").read_bytes(), CONTENT)
        self.edit_in_office({"nests.gpkg": add_nests(BASE, *(f"office{index}" for index in range(200)))})
        (local / "nests.gpkg").write_bytes(add_nests(BASE, "rclone"))
        (local / "media/Røst #1.txt").write_text("new")
        # Without `--ignore-size`, rclone takes the merged file for a damaged upload, and tries to delete it.
        run_rclone("copy", "--ignore-times", local, remote, check=False)
        run_rclone("copy", "--ignore-times", "--ignore-size", local, remote)
        (local / "media/a.bin").write_bytes(CONTENT * 2)
        run_rclone("copyto", local / "media/a.bin", remote + "media/a.bin", check=False)
        run_rclone("moveto", remote + "media/Røst #1.txt", remote + "notes/moved.txt")
        names = list_names(self.read_office_file("nests.gpkg"))
        self.assertEqual((len(names), names.count("rclone")), (202, 1))
        self.assertEqual(set(self.office.get_tree()), {"nests.gpkg", "media/a.bin", "notes/moved.txt"})
        self.assertTrue(self.office.has_content(CONTENT))

    def test_gdal(self):
        self.start_client({"nests.gpkg": BASE}, clone_options=["--no-content"])
        self.run_program("gdal_create", "-outsize", 3000, 3000, "-burn", 7, "-co", "TILED=YES", self.office.directory / "map.tif")
        self.edit_in_office({})
        variables = {"GDAL_HTTP_USERPWD": f"client:{self.client.password}", "GDAL_HTTP_MAX_RETRY": "20", "GDAL_HTTP_RETRY_DELAY": "0.2"}
        self.assertIn("name (String) = old", self.run_program("ogrinfo", "-al", f"/vsicurl/{self.repository_url}nests.gpkg", **variables))
        value = self.run_program("gdallocationinfo", "-valonly", f"/vsicurl/{self.repository_url}map.tif", 2900, 2900, **variables)
        self.assertEqual(value.strip(), "7")

    def test_davfs2(self):
        self.start_client({"nests.gpkg": BASE, "media/a.bin": CONTENT}, clone_options=["--no-content"])
        mount, configuration = self.root / "mount", self.root / "davfs2.conf"
        mount.mkdir()
        configuration.write_text("delay_upload 0\nbuf_size 64\n")
        for directory in ("/var/cache/davfs2", "/run"):
            self.run_program("mount", "-t", "tmpfs", "none", directory)
            self.addCleanup(self.run_program, "umount", "--lazy", directory)
        command = ["mount.davfs", self.repository_url, mount, "-o", f"conf={configuration},username=client"]
        subprocess.run(command, input=self.client.password + "\n", text=True, check=True, stdout=subprocess.DEVNULL, env=ENVIRONMENT)
        self.addCleanup(self.run_program, "umount", "--internal-only", "--lazy", mount)
        self.assertEqual((mount / "media/a.bin").read_bytes(), CONTENT)
        self.assertEqual((mount / "nests.gpkg").read_bytes(), BASE)
        for name in ("first", "second"):
            self.run_program("sqlite3", mount / "nests.gpkg", f"INSERT INTO nests (name) VALUES ('{name}')")
        (mount / "notes").mkdir()
        (mount / "notes/draft.txt").write_text("one\n")
        (mount / "notes/draft.txt").rename(mount / "notes/day.txt")
        self.run_program("sed", "-i", "s/one/two/", mount / "notes/day.txt")
        (mount / "media/a.bin").unlink()
        self.assertEqual(list_names(self.read_office_file("nests.gpkg")), ["first", "old", "second"])
        self.assertEqual(self.read_office_file("notes/day.txt"), b"two\n")
        self.assertEqual(set(self.office.get_tree()), {"nests.gpkg", "notes/day.txt"})

    def test_chromium(self):
        """Pairs a tablet on the daemon's page, uses its link, and removes it there."""
        self.create_camp({"DCIM/image.jpg": CONTENT, f"DCIM/{MARKUP_NAME}": b"<script>document.title = 'ran'</script>shown"})
        driver.kill(self.daemon)

        def start_plain_daemon():
            self.daemon = self.laptop.spawn("daemon")
            return wait_until(lambda: self.laptop.run("status-page", expected=None).stdout.decode().strip(), "the page is served")

        repository_id = self.laptop.get_json("repositories")["repositories"][0]["repository_id"]
        page_url = f"{start_plain_daemon()}#repository={repository_id}&screen=tablets"
        page, tablet = Browser(self.laptop), Browser(self.office)
        page.open_url(page_url)
        page.fill_field("address", f"127.0.0.1:{self.port}")
        page.activate_control("Turn on")
        page.fill_field("name", "tablet-1")
        page.activate_control("Pair")
        link = page.wait_for_script("document.querySelector('svg.qr-code') && document.querySelector('[name=link]').value")
        driver.kill(self.daemon)
        start_plain_daemon()

        tablet.open_url(link)
        for name in ("survey/", "DCIM/"):
            tablet.activate_control(name)
        self.assertIn(MARKUP_NAME, tablet.wait_for_text("image.jpg"))
        self.assertEqual(tablet.evaluate_script("[document.images.length, document.cookie, location.hash]"), [0, "", ""])
        tablet.call_method("Page.setDownloadBehavior", behavior="allow", downloadPath=str(self.root / "downloads"))
        tablet.activate_control("image.jpg")
        downloaded = self.root / "downloads/image.jpg"
        wait_until(lambda: downloaded.exists() and downloaded.read_bytes() == CONTENT, "the download ends")
        (self.root / "image.jpg").write_bytes(CONTENT[::-1])
        tablet.choose_files(self.root / "image.jpg")
        tablet.wait_for_text(r"image \(2\).jpg: saved")
        self.assertEqual([self.read_office_file(f"DCIM/{name}.jpg") for name in ("image", "image (2)")], [CONTENT, CONTENT[::-1]])
        if path := os.environ.get("GANNET_TEST_SCREENSHOT"):
            with open(path, "wb") as file:
                file.write(base64.b64decode(tablet.call_method("Page.captureScreenshot")["data"]))
        tablet.open_url(tablet.evaluate_script(f"[...document.links].find((link) => link.text === {json.dumps(MARKUP_NAME)}).href"))
        tablet.wait_for_text("^shown")
        self.assertEqual(tablet.evaluate_script("[document.title, origin]"), ["", "null"])

        page.open_url("about:blank")
        page.open_url(page_url.replace("screen=tablets", "screen=history"))
        page.wait_for_text(r"tablet-1 \(through laptop\)")
        page.activate_control("Tablets")
        page.activate_control("Remove")
        page.confirm_dialog()
        page.wait_for_text("Removed tablet-1")
        tablet.open_url(link)
        tablet.wait_for_text("no longer valid")


if __name__ == "__main__":
    unittest.main()
