"""Two Syncthing instances, with discovery, relays, NAT traversal, reporting and upgrades off.

Before each sync the client starts with the server paused and scans, untimed. A sync runs from
the resumption until both sides have the files, without waiting for the server's acknowledgement.
"""

import http.client
import json
import signal
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from xml.sax.saxutils import quoteattr

from .system import SERVER_PORT, System
from .testbed import (
    LOOPBACK,
    Process,
    run_command,
    stop_process,
    wait_for_listener,
    wait_until,
)
from .workload import Change, write_changes

API_KEY = "comparison"
FOLDER_SETTINGS = """<disableFsync>true</disableFsync><caseSensitiveFS>true</caseSensitiveFS>
<pullerDelayS>0</pullerDelayS><pullerMaxPendingKiB>262144</pullerMaxPendingKiB>
<copiers>8</copiers><maxConcurrentWrites>16</maxConcurrentWrites>
<scanProgressIntervalS>-1</scanProgressIntervalS><minDiskFree unit="%">0</minDiskFree>"""
OPTIONS = """<globalAnnounceEnabled>false</globalAnnounceEnabled>
<localAnnounceEnabled>false</localAnnounceEnabled><relaysEnabled>false</relaysEnabled>
<natEnabled>false</natEnabled><stunKeepaliveStartS>0</stunKeepaliveStartS>
<urAccepted>-1</urAccepted><crashReportingEnabled>false</crashReportingEnabled>
<autoUpgradeIntervalH>0</autoUpgradeIntervalH><startBrowser>false</startBrowser>
<announceLANAddresses>false</announceLANAddresses><setLowPriority>false</setLowPriority>
<maxFolderConcurrency>-1</maxFolderConcurrency><progressUpdateIntervalS>-1</progressUpdateIntervalS>"""


@dataclass
class Instance:
    root: Path
    port: int

    def __post_init__(self) -> None:
        self.home, self.api_port = self.root / "home", self.port + 1
        run_command("syncthing", "generate", "--no-port-probing", "--home", self.home)
        self.device_id = run_command("syncthing", "device-id", "--home", self.home)

    def send_request(self, method: str, path: str) -> Any:
        connection = http.client.HTTPConnection(LOOPBACK, self.api_port)
        connection.request(method, f"/rest/{path}", headers={"X-API-Key": API_KEY})
        response = connection.getresponse()
        body = response.read()
        connection.close()
        if response.status != 200:
            raise ValueError(f"{path} returned status {response.status}: {body!r}")
        return json.loads(body) if body else None


class Syncthing(System):
    def start_server(self) -> None:
        # QUIC connects sooner, and TCP has the higher throughput on loopback and with packet loss.
        link = self.testbed.link
        self.protocol = "quic" if link and not link.loss_fraction else "tcp"
        self.server = Instance(self.server_root, SERVER_PORT)
        self.client = Instance(self.client_root, SERVER_PORT + 2)
        # Each entry is a path on the receiving side, and the modification time that it must get.
        self.pending_files: dict[Path, int | None] = {}
        self.server_process = self.start_instance(self.server, self.client, "dynamic")

    def start_instance(
        self, instance: Instance, peer: Instance, address: str
    ) -> Process:
        is_client = instance is self.client
        folders = ""
        for index in self.indexes:
            directory = instance.root / "files" / str(index)
            (directory / ".stfolder").mkdir(parents=True, exist_ok=True)
            folders += (
                f'<folder id="{index}" path={quoteattr(str(directory))} rescanIntervalS="0"'
                f' fsWatcherEnabled="false"><device id="{peer.device_id}"/>{FOLDER_SETTINGS}</folder>'
            )
        compression = "always" if self.testbed.round_trip_s else "never"
        (instance.home / "config.xml").write_text(
            f"""<configuration version="51">{folders}
<device id="{peer.device_id}" compression="{compression}"><address>{address}</address>
<paused>{str(is_client).lower()}</paused><numConnections>1</numConnections></device>
<gui enabled="true"><address>{LOOPBACK}:{instance.api_port}</address><apikey>{API_KEY}</apikey></gui>
<options><listenAddress>{self.protocol}4://0.0.0.0:{instance.port}</listenAddress>{OPTIONS}</options>
</configuration>"""
        )
        # STMONITORED prevents a second, supervising process.
        process = self.testbed.start_process(
            [
                *["env", "STMONITORED=yes", "syncthing", "serve"],
                f"--home={instance.home}",
                *["--no-browser", "--no-upgrade", "--no-restart", "--no-port-probing"],
                "--log-level=WARN",
            ],
            self.testbed.cores.client if is_client else self.testbed.cores.server,
        )
        wait_for_listener(instance.api_port)
        instance.send_request("POST", "db/scan")
        return process

    def write_files(self, source: Path, target: Path, changes: list[Change]) -> None:
        write_changes(source, changes)
        for path, _ in changes:
            self.pending_files[target / path] = read_modification_time(source / path)

    def publish_changes(self, index: int, changes: list[Change]) -> None:
        writer, client = (
            self.get_writer_directory(index),
            self.get_client_directory(index),
        )
        self.write_files(writer, client, changes)
        self.server.send_request("POST", f"db/scan?folder={index}")

    def commit_changes(self, index: int, changes: list[Change]) -> None:
        writer, client = (
            self.get_writer_directory(index),
            self.get_client_directory(index),
        )
        self.write_files(client, writer, changes)

    def prepare_client(self, host: str) -> None:
        address = f"{self.protocol}4://{host}:{SERVER_PORT}"
        self.client_process = self.start_instance(self.client, self.server, address)

    def clone_repositories(self, host: str) -> None:
        self.sync_repositories(host)

    def sync_repositories(self, host: str) -> None:
        device = f"device={self.server.device_id}"
        self.client.send_request("POST", f"system/resume?{device}")

        def has_server_state() -> bool:
            completion = self.client.send_request(
                "GET", f"db/completion?folder=0&{device}"
            )
            return bool(completion["remoteState"] == "valid")

        def has_all_files() -> bool:
            while self.pending_files:
                path, expected_time = self.pending_files.popitem()
                if read_modification_time(path) != expected_time:
                    self.pending_files[path] = expected_time
                    return False
            return True

        if self.pending_files:
            wait_until(has_all_files)
        else:
            wait_until(has_server_state, 0.03)

    def disconnect_client(self) -> None:
        def is_settled() -> bool:
            """Returns whether each side has the other's index, so that the next sync repeats nothing."""
            completions = [
                instance.send_request("GET", f"db/completion?device={device.device_id}")
                for instance in (self.client, self.server)
                for device in (self.client, self.server)
            ]
            return not any(
                item["needItems"] + item["needDeletes"] for item in completions
            )

        def is_disconnected() -> bool:
            connections = self.server.send_request("GET", "system/connections")
            return not connections["connections"][self.client.device_id]["connected"]

        wait_until(is_settled, 0.25)
        assert self.client_process
        stop_process(self.client_process, signal.SIGTERM)
        self.client_process = None
        # Otherwise the server keeps a QUIC connection until its idle timeout.
        device = f"device={self.client.device_id}"
        self.server.send_request("POST", f"system/pause?{device}")
        wait_until(is_disconnected, 0.1)
        self.server.send_request("POST", f"system/resume?{device}")


def read_modification_time(path: Path) -> int | None:
    try:
        return path.stat().st_mtime_ns
    except FileNotFoundError:
        return None
