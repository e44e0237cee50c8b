"""Gannet with its defaults: a relay, and a new `gannet` process for each sync."""

import json
from pathlib import Path

from .system import SERVER_PORT, System
from .testbed import LOOPBACK, Command, read_line, run_command
from .workload import Change, write_changes


class Gannet(System):
    def start_server(self) -> None:
        program = self.testbed.programs.gannet
        self.client: Command = [program, "--home", self.client_root / "home"]
        self.writer: Command = [program, "--home", self.server_root / "home"]
        self.server_process = self.testbed.start_server(
            [
                program,
                "relay",
                "--data",
                self.server_root / "relay",
                f"--listen=0.0.0.0:{SERVER_PORT}",
            ],
            SERVER_PORT,
        )
        relay_url = read_line(self.server_process).replace("0.0.0.0", LOOPBACK)
        client_key = run_command(*self.client, "id").split()[0]
        self.urls: list[str] = []
        self.remote_host: str | None = None
        for index in self.indexes:
            is_bare = self.options.has_separate_operations
            output = run_command(
                *self.writer,
                *["--json", "init", "--name", f"survey{index}", "--relay", relay_url],
                "--bare" if is_bare else self.get_writer_directory(index),
            )
            self.urls.append(json.loads(output)["url"])
            run_command(
                *select_repository(self.writer, index), "member", "add", client_key
            )

    def publish_changes(self, index: int, changes: list[Change]) -> None:
        writer = select_repository(self.writer, index)
        if self.options.has_separate_operations:
            lines = "\n".join(map(format_operation, changes))
            run_command(*writer, "apply", stdin=lines.encode())
        else:
            write_changes(self.get_writer_directory(index), changes)
        run_command(*writer, "sync")

    def commit_changes(self, index: int, changes: list[Change]) -> None:
        write_changes(self.get_client_directory(index), changes)
        run_command(*select_repository(self.client, index), "commit")

    def prepare_client(self, host: str) -> None:
        if self.remote_host not in (None, host):
            client = select_repository(self.client, 0)
            output = json.loads(run_command(*client, "--json", "remote", "list"))
            [remote] = output["remotes"]
            url = self.urls[0].replace(LOOPBACK, host)
            authority, query = url.rpartition("/")[0], url.partition("?")[2]
            url = f"{authority}?{query}"
            run_command(*client, "remote", "set", remote["name"], "--all", "--url", url)
        self.remote_host = host

    def clone_repositories(self, host: str) -> None:
        for index, url in enumerate(self.urls):
            target = (
                "--bare" if self.options.is_bare else self.get_client_directory(index)
            )
            command = [*self.client, "clone", url.replace(LOOPBACK, host), target]
            self.testbed.run_client_commands([command])

    def sync_repositories(self, host: str) -> None:
        self.testbed.run_client_commands([[*self.client, "sync", "--all"]])

    def export_server_files(self, index: int) -> Path:
        run_command(*select_repository(self.writer, index), "sync")
        return self.get_writer_directory(index)

    def export_client_files(self, index: int) -> Path:
        if not self.options.is_bare:
            return self.get_client_directory(index)
        directory = self.server_root / "export"
        client = select_repository(self.client, index)
        log = json.loads(run_command(*client, "--json", "log", "--limit", "1"))
        run_command(*client, "export", "--at", log["operations"][0]["id"], directory)
        (directory / "SHA256SUMS").unlink()
        return directory


class GannetOverTcp(Gannet):
    """The fallback for networks that drop UDP."""

    def start_server(self) -> None:
        super().start_server()
        self.client = ["env", "GANNET_TRANSPORT=tcp", *self.client]


def select_repository(device: Command, index: int) -> Command:
    return [*device, "--repository", f"survey{index}"]


def format_operation(change: Change) -> str:
    path, content = change
    if content is None:
        return json.dumps({"path": path, "delete": True})
    return json.dumps({"path": path, "text": content.decode()})
