"""What a case asks of each compared system."""

from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path

from .testbed import Process, Testbed
from .workload import Change

SERVER_PORT = 7000


@dataclass(frozen=True)
class Options:
    repository_count: int = 1
    # The content is incompressible, so a system may turn its compression and deltas off.
    is_media: bool = False
    # Each published change is an operation or a commit of its own.
    has_separate_operations: bool = False
    # The client has no working directory.
    is_bare: bool = False


class System(ABC):
    """A server, a client behind the link, and a writer beside the server. Repositories have indexes."""

    server_process: Process
    # The client's resident process, in a system that has one.
    client_process: Process | None = None

    def __init__(
        self, testbed: Testbed, options: Options, client_root: Path, server_root: Path
    ) -> None:
        self.testbed, self.options = testbed, options
        self.client_root, self.server_root = client_root, server_root
        self.indexes = range(options.repository_count)
        self.start_server()

    def get_client_directory(self, index: int) -> Path:
        return self.client_root / "files" / str(index)

    def get_writer_directory(self, index: int) -> Path:
        return self.server_root / "files" / str(index)

    @abstractmethod
    def start_server(self) -> None:
        """Starts the server with empty repositories."""

    @abstractmethod
    def publish_changes(self, index: int, changes: list[Change]) -> None:
        """Gives the server `changes` from the writer."""

    @abstractmethod
    def commit_changes(self, index: int, changes: list[Change]) -> None:
        """Makes `changes` in the client's working directory, and records them offline."""

    def optimize_server(self) -> None:
        """Does the server's untimed maintenance."""

    def prepare_client(self, host: str) -> None:
        """Does the client's untimed work before it connects to `host`."""

    @abstractmethod
    def clone_repositories(self, host: str) -> None:
        """Fetches every repository into the empty client."""

    @abstractmethod
    def sync_repositories(self, host: str) -> None:
        """Returns once the client shows the published changes and the server has the committed ones."""

    def disconnect_client(self) -> None:
        """Ends a connection that outlives the sync."""

    def export_server_files(self, index: int) -> Path:
        """Returns a directory with the server's files."""
        return self.get_writer_directory(index)

    def export_client_files(self, index: int) -> Path:
        """Returns the client's working directory, or an export of a bare client."""
        return self.get_client_directory(index)
