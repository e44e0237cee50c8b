"""A laptop with a gateway, an office, and WebDAV clients, as real processes in a network namespace of their own."""

import base64
import email.utils
import http.client
import os
import pathlib
import re
import socket
import sqlite3
import struct
import subprocess
import tempfile
import time
import unittest
import urllib.parse
from contextlib import closing
from typing import NamedTuple
from xml.etree import ElementTree

import driver

ROOT = driver.set_up()
TIMEOUT_S = int(os.environ.get("GANNET_TEST_TIMEOUT_S", "120"))
PROPERTIES = b'<D:propfind xmlns:D="DAV:"><D:prop><D:getlastmodified/><D:getcontentlength/><D:resourcetype/></D:prop></D:propfind>'


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def outcome(self):
        return self.headers["Gannet-Outcome"]


class Entry(NamedTuple):
    is_directory: bool
    size: int
    modified: int


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT_S
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.05)
    return value


class Client:
    """Paths are relative to the repository `survey`, unless they start with a slash, in which case they are sent as they are."""

    def __init__(self, port, user, password):
        self.port, self.user, self.password = port, user, password
        self.authorization = "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode()

    def format_path(self, path):
        return path if path.startswith("/") else "/dav/survey/" + urllib.parse.quote(path)

    def request(self, method, path, body=None, **headers):
        headers = {"Authorization": self.authorization, **{name.replace("_", "-"): value for name, value in headers.items()}}
        with closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=TIMEOUT_S)) as connection:
            connection.request(method, self.format_path(path), body, headers)
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read())

    def get(self, path):
        response = self.request("GET", path)
        assert response.status == 200, (path, response.status, response.body)
        return response.body

    def put(self, path, content, **headers):
        response = self.request("PUT", path, content, **headers)
        assert response.status in (201, 202, 204), (path, response.status, response.body)
        return response.outcome

    def transfer(self, method, source, target, **headers):
        return self.request(method, source, Destination=f"http://127.0.0.1:{self.port}{self.format_path(target)}", **headers)

    def start_request(self, method, path, content=b"", sent_length=None):
        """Returns the socket of a request of whose `content` only `sent_length` bytes were sent."""
        connection = socket.create_connection(("127.0.0.1", self.port), TIMEOUT_S)
        head = f"{method} {self.format_path(path)} HTTP/1.1\r\nHost: laptop\r\nAuthorization: {self.authorization}\r\n"
        connection.sendall(f"{head}Content-Length: {len(content)}\r\n\r\n".encode() + content[:sent_length])
        return connection

    def list_directory(self, path=""):
        response = self.request("PROPFIND", path, PROPERTIES, Depth="1")
        assert response.status == 207, (path, response.status, response.body)
        entries = {}
        for element in ElementTree.fromstring(response.body)[1:]:
            url = element.findtext("{DAV:}href")
            modified = email.utils.parsedate_to_datetime(element.findtext(".//{DAV:}getlastmodified"))
            size = int(element.findtext(".//{DAV:}getcontentlength") or 0)
            entries[urllib.parse.unquote(url.rstrip("/").rsplit("/", 1)[1])] = Entry(url.endswith("/"), size, int(modified.timestamp()))
        return entries


class ProgramDevice(driver.Device):
    """A device that runs `program`."""

    def __init__(self, root, name, program):
        self.program = program
        super().__init__(root, name)

    def run(self, *arguments, **options):
        # The driver passes its own program as the first argument.
        return super().run(*arguments, prefix=["sh", "-c", 'shift; exec "$0" "$@"', self.program], **options)


class CampTest(unittest.TestCase):
    """Each test has a relay, an office without a daemon, and a laptop whose daemon has a gateway."""

    office_program = driver.BINARY

    def create_camp(self, files, *, daemon_options=(), clone_options=(), address="127.0.0.1"):
        self.root = pathlib.Path(tempfile.mkdtemp(dir=ROOT))
        self.addCleanup(lambda: [driver.kill(process) for process in driver.processes])
        self.relay = driver.Relay(self.root)
        self.office, self.laptop = ProgramDevice(self.root, "office", self.office_program), driver.Device(self.root, "laptop")
        self.url = self.office.get_json("init", self.office.directory, "--relay", self.relay.url, "--name", "survey")["url"]
        self.office.run("member", "add", self.laptop.key, "--name", "laptop")
        self.edit_in_office(files, waits=False)
        self.prepare_laptop()
        self.laptop.run("clone", self.url, *([] if "--bare" in clone_options else [self.laptop.directory]), *clone_options)
        self.address, self.port, self.daemon_options = address, 0, daemon_options
        self.start_daemon()

    def prepare_laptop(self):
        pass

    def start_daemon(self):
        arguments = ["daemon", "--gateway", f"{self.address}:{self.port}", *self.daemon_options]
        log_path = self.root / "daemon.log"
        with log_path.open("w") as log:
            self.daemon = driver.spawn(arguments, stdout=subprocess.DEVNULL, stderr=log, **self.laptop.get_options())
        match = wait_until(lambda: re.search(r"Gateway: \S+:(\d+)/dav/", log_path.read_text()), "the gateway listens")
        self.port = int(match[1])

    def restart_daemon(self):
        driver.kill(self.daemon)
        self.start_daemon()

    def pair(self, name, *options):
        pairing = self.laptop.get_json("gateway", "add", name, *options)
        return Client(self.port, pairing["user"], pairing["password"])

    def edit_in_office(self, files, *, waits=True):
        for path, content in files.items():
            if content is None:
                (self.office.directory / path).unlink()
            else:
                self.office.write(path, content)
        self.office.run("sync")
        if waits:
            self.converge()

    def converge(self):
        """Syncs with commands, which need no daemon and end only once the content has moved."""
        for device in (self.laptop, self.office, self.laptop, self.office):
            device.run("sync", expected=(0, 3))

    def read_history(self):
        """Returns the operations that changed files, newest first."""
        return [operation for operation in self.laptop.get_json("log")["operations"] if operation.get("changes")]

    def list_notices(self):
        return [notice["text"] for client in self.laptop.get_json("gateway", "list")["clients"] for notice in client["notices"]]


def create_geopackage(names):
    """Returns a GeoPackage whose layer `nests` has a point for each of `names`."""
    return edit_database(
        b"",
        """PRAGMA application_id = 1196444487; PRAGMA user_version = 10200;
        CREATE TABLE gpkg_spatial_ref_sys (srs_name TEXT NOT NULL, srs_id INTEGER PRIMARY KEY, organization TEXT NOT NULL,
            organization_coordsys_id INTEGER NOT NULL, definition TEXT NOT NULL, description TEXT);
        INSERT INTO gpkg_spatial_ref_sys VALUES ('Undefined', 0, 'NONE', 0, 'undefined', NULL);
        CREATE TABLE gpkg_contents (table_name TEXT PRIMARY KEY, data_type TEXT NOT NULL, identifier TEXT, description TEXT,
            last_change DATETIME, min_x DOUBLE, min_y DOUBLE, max_x DOUBLE, max_y DOUBLE, srs_id INTEGER);
        INSERT INTO gpkg_contents (table_name, data_type, srs_id) VALUES ('nests', 'features', 0);
        CREATE TABLE gpkg_geometry_columns (table_name TEXT PRIMARY KEY, column_name TEXT, geometry_type_name TEXT, srs_id INTEGER,
            z TINYINT, m TINYINT);
        INSERT INTO gpkg_geometry_columns VALUES ('nests', 'geom', 'POINT', 0, 0, 0);
        CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT, geom POINT, name TEXT, state TEXT, photo TEXT);"""
        + format_inserts(names),
    )


def format_inserts(names):
    def encode_point(name):
        seed = int.from_bytes(name.encode(), "little")
        return (b"GP\0\1" + struct.pack("<iBIdd", 0, 1, 1, seed % 9973 / 100, seed % 7919 / 100)).hex()

    return "".join(
        f"INSERT INTO nests (geom, name, state, photo) VALUES (x'{encode_point(name)}', '{name}', 'new', 'DCIM/{name}.jpg');"
        for name in names
    )


def use_database(content, action):
    descriptor, name = tempfile.mkstemp(dir=ROOT)
    with os.fdopen(descriptor, "w+b") as file:
        file.write(content)
        file.flush()
        with closing(sqlite3.connect(name)) as connection:
            connection.execute("PRAGMA synchronous = OFF")
            value = action(connection)
        os.unlink(name)
        file.seek(0)
        return value, file.read()


def edit_database(content, script):
    return use_database(content, lambda connection: connection.executescript(script))[1]


def add_nests(content, *names):
    return edit_database(content, format_inserts(names))


def read_nests(content):
    """Returns (fid, name, state) of each nest."""
    return use_database(content, lambda connection: connection.execute("SELECT fid, name, state FROM nests").fetchall())[0]


def list_names(content):
    return sorted(name for _, name, _ in read_nests(content))
