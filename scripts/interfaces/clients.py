"""HTTP clients of the daemon's status page and WebDAV gateway."""

import base64
import json
from contextlib import closing
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urlsplit

from .harness import TIMEOUT_S, Case, Device, assert_equal, wait_until

REQUEST_COUNT = 9


class HttpClient:
    def __init__(self, case: Case, url: str, headers: dict[str, str]) -> None:
        self.case, self.url, self.headers = case, urlsplit(url), headers

    def send_request(
        self, method: str, path: str, expected_status: int, body: bytes | None = None
    ) -> bytes:
        with closing(HTTPConnection(self.url.netloc, timeout=TIMEOUT_S)) as connection:
            connection.request(method, self.url.path + path, body, self.headers)
            response = connection.getresponse()
            assert_equal(response.status, expected_status, f"status of {method} {path}")
            return response.read()

    def measure_request(
        self,
        step: str,
        method: str,
        path: str,
        expected_status: int,
        body: bytes | None = None,
    ) -> bytes:
        with self.case.measure_wall_time(step):
            return self.send_request(method, path, expected_status, body)


def measure_page(
    device: Device, repository_count: int, directory: str, entry_count: int
) -> None:
    """Times the page's queries. `directory` of the first repository has `entry_count` entries."""
    page = HttpClient(device.case, device.run_in_home("status-page")["url"], {})
    repositories: list[Any] = []

    def has_all_repositories() -> bool:
        document = json.loads(page.send_request("GET", "status.json", 200))
        repositories[:] = document["repositories"]
        verdicts = [repository["verdict"] for repository in repositories]
        return verdicts == ["safe"] * repository_count

    with device.case.measure_wall_time("page_first_status"):
        wait_until(has_all_repositories, "the verdict `safe` on the page")
    query = f"?repository={repositories[0]['repository_id']}"

    def measure_query(name: str, path: str) -> Any:
        return json.loads(page.measure_request(f"page_{name}", "GET", path, 200))

    for _ in range(REQUEST_COUNT):
        document = measure_query("status", "status.json")
        assert_equal(len(document["repositories"]), repository_count, "repositories")
        listing = measure_query("files", f"files{query}&path={directory}")
        assert_equal(len(listing["files"]), entry_count, "entries of the listing")
        history = measure_query("history", f"history{query}")
        assert_equal(bool(history["operations"]), True, "history has operations")


def measure_gateway(
    device: Device, directory: str, entry_count: int, path: str
) -> None:
    """Times a listing of `directory`, a download of `path` and an upload, if the binary has a gateway."""
    case = device.case
    if not case.has_command("gateway"):
        return
    password = device.run_command("gateway", "add", "tablet")["password"]
    credentials = base64.b64encode(f"tablet:{password}".encode()).decode()
    daemon = device.start_daemon("--gateway", "127.0.0.1:0")
    url = daemon.wait_for_log(r"(?<=Gateway: )\S+(?=\s)") + "survey/"
    daemon.wait_until_complete()
    client = HttpClient(
        case, url, {"Authorization": f"Basic {credentials}", "Depth": "1"}
    )
    for _ in range(REQUEST_COUNT):
        listing = client.measure_request("gateway_list", "PROPFIND", directory, 207)
        assert_equal(listing.count(b"<D:response>"), entry_count + 1, "responses")
        content = client.measure_request("gateway_get", "GET", path, 200)
        assert_equal(content, (device.directory / path).read_bytes(), path)
    for index in range(REQUEST_COUNT):
        name, content = f"upload-{index}.jpg", case.rng.randbytes(2_700_000)
        client.measure_request("gateway_put", "PUT", name, 201, content)
        assert_equal(client.send_request("GET", name, 200), content, name)
    daemon.stop_process()
