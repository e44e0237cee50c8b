"""An rsync daemon. Each repository is copied in the direction in which it changed, all concurrently."""

import os

from .system import SERVER_PORT, System
from .testbed import Command
from .workload import Change, write_changes


class Rsync(System):
    def start_server(self) -> None:
        self.unpushed_indexes: set[int] = set()
        for index in self.indexes:
            self.get_writer_directory(index).mkdir(parents=True)
            self.get_client_directory(index).mkdir(parents=True)
        config_path = self.server_root / "rsyncd.conf"
        config_path.write_text(
            f"use chroot = no\nreverse lookup = no\nlog file = {os.devnull}\n"
            f"listen backlog = 64\nuid = {os.getuid()}\ngid = {os.getgid()}\n"
            "socket options = TCP_NODELAY\n"
            f"[files]\npath = {self.server_root / 'files'}\nread only = no\n"
        )
        self.server_process = self.testbed.start_server(
            [
                *["rsync", "--daemon", "--no-detach"],
                *[f"--port={SERVER_PORT}", f"--config={config_path}"],
            ],
            SERVER_PORT,
        )

    def publish_changes(self, index: int, changes: list[Change]) -> None:
        write_changes(self.get_writer_directory(index), changes)

    def commit_changes(self, index: int, changes: list[Change]) -> None:
        write_changes(self.get_client_directory(index), changes)
        self.unpushed_indexes.add(index)

    def clone_repositories(self, host: str) -> None:
        self.sync_repositories(host)

    def sync_repositories(self, host: str) -> None:
        # A window of -1 compares modification times in nanoseconds.
        rsync = ["rsync", "--recursive", "--times", "--delete", "--modify-window=-1"]
        rsync.append("--sockopts=TCP_NODELAY")
        rsync.append("--compress" if self.testbed.round_trip_s else "--whole-file")
        commands: list[Command] = []
        for index in self.indexes:
            remote = f"rsync://{host}:{SERVER_PORT}/files/{index}/"
            local = f"{self.get_client_directory(index)}/"
            is_push = index in self.unpushed_indexes
            commands.append(rsync + ([local, remote] if is_push else [remote, local]))
        self.testbed.run_client_commands(commands)
        self.unpushed_indexes.clear()
