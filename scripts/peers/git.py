"""git over `git daemon`, with protocol 0 and one connection per fetch or push, all concurrent."""

from pathlib import Path

from .system import SERVER_PORT, System
from .testbed import Command, run_command
from .workload import Change, write_changes

SETTINGS = {
    "user.name": "a",
    "user.email": "a@example.org",
    "init.defaultBranch": "main",
    # Protocol 2 takes a further round trip.
    "protocol.version": "0",
    # Objects and references are durable. git never flushes working files.
    "core.fsync": "committed",
    "core.fsyncMethod": "batch",
    "transfer.unpackLimit": "1",
    "checkout.workers": "2",
    "gc.auto": "0",
    "maintenance.auto": "false",
    "receive.autogc": "false",
}
MEDIA_SETTINGS = {"core.compression": "0", "pack.window": "0"}


class Git(System):
    def start_server(self) -> None:
        attributes_path = self.server_root / "attributes"
        attributes_path.write_text("*.jpg -delta\n*.mp4 -delta\n")
        settings = SETTINGS | {"core.attributesFile": str(attributes_path)}
        if self.options.is_media:
            settings |= MEDIA_SETTINGS
        config_path = self.server_root / "gitconfig"
        for key, value in settings.items():
            run_command("git", "config", "--file", config_path, key, value)
        env = ["env", "GIT_CONFIG_NOSYSTEM=1", f"GIT_CONFIG_GLOBAL={config_path}"]
        env.append(f"LD_PRELOAD={self.testbed.programs.tools_directory}/no_delay.so")
        self.git: Command = [*env, "git"]
        # `git daemon` would run it as a child process, whose CPU time is not counted until it exits.
        daemon = run_command("git", "--exec-path") + "/git-daemon"
        self.unpushed_indexes: set[int] = set()
        for index in self.indexes:
            run_command(*self.git, "init", "-q", "--bare", self.get_server_path(index))
            run_command(*self.git, "init", "-q", self.get_writer_directory(index))
        self.server_process = self.testbed.start_server(
            [
                *[*env, daemon, f"--port={SERVER_PORT}", "--export-all"],
                *["--enable=receive-pack", f"--base-path={self.server_root}"],
            ],
            SERVER_PORT,
        )

    def get_server_path(self, index: int) -> Path:
        return self.server_root / f"{index}.git"

    def commit_directory(self, directory: Path, changes: list[Change]) -> None:
        write_changes(directory, changes)
        run_command(*self.git, "-C", directory, "add", "--all")
        run_command(*self.git, "-C", directory, "commit", "-q", "-m", "edit")

    def publish_changes(self, index: int, changes: list[Change]) -> None:
        server, writer = self.get_server_path(index), self.get_writer_directory(index)
        if self.options.has_separate_operations:
            git = [*self.git, "-C", server]
            has_parent = bool(run_command(*git, "for-each-ref"))
            reset = b"reset refs/heads/main\nfrom refs/heads/main^0\n" * has_parent
            stream = b"".join([reset, *map(format_commit, changes)])
            run_command(*git, "fast-import", "--quiet", stdin=stream)
        else:
            self.commit_directory(writer, changes)
            run_command(*self.git, "-C", writer, "push", "-q", server, "main")

    def commit_changes(self, index: int, changes: list[Change]) -> None:
        self.commit_directory(self.get_client_directory(index), changes)
        self.unpushed_indexes.add(index)

    def optimize_server(self) -> None:
        for index in self.indexes:
            git = [*self.git, "-C", self.get_server_path(index)]
            run_command(*git, "repack", "-adfq", "--write-bitmap-index")
            run_command(*git, "commit-graph", "write", "--reachable", "--no-progress")

    def clone_repositories(self, host: str) -> None:
        clone = [*self.git, "clone", "-q", *["--bare"] * self.options.is_bare]
        self.testbed.run_client_commands(
            [
                [*clone, format_url(host, index), self.get_client_directory(index)]
                for index in self.indexes
            ]
        )

    def sync_repositories(self, host: str) -> None:
        # A successful push also shows that the server has nothing new in that repository.
        push, pull = ["push"], ["pull", "--ff-only", "--no-tags", "--no-stat"]
        self.testbed.run_client_commands(
            [
                [
                    *[*self.git, "-C", self.get_client_directory(index)],
                    *(push if index in self.unpushed_indexes else pull),
                    *["-q", format_url(host, index), "main"],
                ]
                for index in self.indexes
            ]
        )
        self.unpushed_indexes.clear()

    def export_server_files(self, index: int) -> Path:
        server, writer = self.get_server_path(index), self.get_writer_directory(index)
        run_command(*self.git, "-C", writer, "pull", "-q", "--ff-only", server, "main")
        return writer

    def export_client_files(self, index: int) -> Path:
        client = self.get_client_directory(index)
        if not self.options.is_bare:
            return client
        run_command(
            *self.git, "clone", "-q", "--shared", client, self.server_root / "export"
        )
        return self.server_root / "export"


def format_url(host: str, index: int) -> str:
    return f"git://{host}:{SERVER_PORT}/{index}.git"


def format_commit(change: Change) -> bytes:
    """Returns `change` as one commit in the format of `git fast-import`."""
    path, content = change
    header = "commit refs/heads/main\ncommitter a <a@example.org> 1 +0000\ndata 0\n"
    if content is None:
        return f"{header}D {path}\n".encode()
    return f"{header}M 644 inline {path}\ndata {len(content)}\n".encode() + content
