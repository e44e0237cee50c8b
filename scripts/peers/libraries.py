"""Hypercore and Automerge, each behind a resident program that maps files to the library's data.

Such a program answers each line of tab-separated fields with one line:

    commit INDEX FILE separate|together   stores the changes in FILE, each or all as one operation
    listen PORT                           serves every repository
    sync HOST PORT [DIRECTORY]            syncs, and writes the received files below DIRECTORY
    export INDEX DIRECTORY                writes all files

A change is the path's length (u32), the content's length (i32, -1 for a deletion), the path and
the content, with little-endian integers. The program's start is not timed.
"""

import shutil
import struct
from abc import abstractmethod
from pathlib import Path

from .system import SERVER_PORT, System
from .testbed import Command, Process, send_request
from .workload import Change, write_changes


class Library(System):
    client_process: Process

    @abstractmethod
    def get_program(self) -> Command:
        """Returns the command that takes the storage directory, the role and the repository count."""

    def start_server(self) -> None:
        self.server_process, self.client_process = (
            self.testbed.start_process(
                [*self.get_program(), root / "store", role, str(len(self.indexes))],
                cores,
            )
            for root, role, cores in [
                (self.server_root, "server", self.testbed.cores.server),
                (self.client_root, "client", self.testbed.cores.client),
            ]
        )
        send_request(self.server_process, "listen", SERVER_PORT)

    def store_changes(
        self, process: Process, index: int, changes: list[Change]
    ) -> None:
        changes_path = self.server_root / "changes"
        with changes_path.open("wb") as file:
            for path, content in changes:
                length = -1 if content is None else len(content)
                file.write(
                    struct.pack("<Ii", len(path.encode()), length) + path.encode()
                )
                file.write(content or b"")
        mode = "separate" if self.options.has_separate_operations else "together"
        send_request(process, "commit", index, changes_path, mode)
        changes_path.unlink()

    def publish_changes(self, index: int, changes: list[Change]) -> None:
        self.store_changes(self.server_process, index, changes)

    def commit_changes(self, index: int, changes: list[Change]) -> None:
        write_changes(self.get_client_directory(index), changes)
        self.store_changes(self.client_process, index, changes)

    def clone_repositories(self, host: str) -> None:
        self.sync_repositories(host)

    def sync_repositories(self, host: str) -> None:
        directory = [] if self.options.is_bare else [self.client_root / "files"]
        send_request(self.client_process, "sync", host, SERVER_PORT, *directory)

    def export_files(self, process: Process, index: int) -> Path:
        directory = self.server_root / "export"
        shutil.rmtree(directory, ignore_errors=True)
        send_request(process, "export", index, directory)
        return directory

    def export_server_files(self, index: int) -> Path:
        return self.export_files(self.server_process, index)

    def export_client_files(self, index: int) -> Path:
        if self.options.is_bare:
            return self.export_files(self.client_process, index)
        return self.get_client_directory(index)


class Hypercore(Library):
    def get_program(self) -> Command:
        modules = self.testbed.programs.tools_directory / "node_modules"
        script = Path(__file__).with_name("hypercore.js")
        return ["env", f"NODE_PATH={modules}", "node", script]


class Automerge(Library):
    def get_program(self) -> Command:
        return [
            self.testbed.programs.tools_directory / "automerge/release/automerge-peer"
        ]
