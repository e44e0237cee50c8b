"""The catch-up of 300,000 operations into a working directory that has 50,000 files."""

from .harness import Case, Device, Relay
from .inputs import assert_files, format_path, generate_rows, generate_table

AUTHOR_COUNT, TURN_COUNT = 4, 12
Change = dict[str, str | bool]


class Survey:
    """The expected files, and the seeded changes to them."""

    def __init__(self, case: Case) -> None:
        self.rng = case.rng
        self.files: dict[str, str] = {}
        self.paths: list[str] = []
        self.next_index = 0

    def add_file(self, text: str) -> Change:
        self.paths.append(format_path(self.next_index))
        self.next_index += 1
        return self.set_file(self.paths[-1], text)

    def set_file(self, path: str, text: str) -> Change:
        self.files[path] = text
        return {"path": path, "text": text}

    def create_file(self) -> Change:
        return self.add_file(generate_table(self.rng, 0.1))

    def generate_changes(self, operation_count: int) -> list[Change]:
        """Of the operations, 40% create a file, 45% append, 5% delete, and 10% are the halves of a rename."""
        changes: list[Change] = []
        while len(changes) < operation_count:
            [kind] = self.rng.choices(
                ["create", "append", "delete", "rename"], [40, 45, 5, 5]
            )
            if kind == "create":
                changes.append(self.create_file())
                continue
            index = self.rng.randrange(len(self.paths))
            path = self.paths[index]
            text = self.files.pop(path)
            if kind == "append":
                rows = generate_rows(self.rng, 2, text.count("\n"))
                changes.append(self.set_file(path, text + rows))
                continue
            self.paths[index] = self.paths[-1]
            self.paths.pop()
            if kind == "rename":
                changes.append(self.add_file(text))
            changes.append({"path": path, "delete": True})
        return changes


def measure_catch_up(case: Case, uses_daemon: bool) -> None:
    """The relay and the authors are in memory, so that their setup leaves the disk to other cases."""
    operation_count, survey = case.scale_count(300_000), Survey(case)
    relay, receiver = Relay(case, case.memory_directory / "relay"), Device(case, "b")
    authors = [Device(case, f"a{i}", is_bare=True) for i in range(AUTHOR_COUNT)]
    url = authors[0].create_repository(relay, [*authors[1:], receiver])
    authors[0].apply_changes(
        [survey.create_file() for _ in range(operation_count // 6)]
    )
    authors[0].run_command("sync")
    receiver.clone_repository(url)
    for author in authors[1:]:
        author.clone_repository(url)
    for turn_index in range(TURN_COUNT):
        author = authors[turn_index % AUTHOR_COUNT]
        author.run_command("sync")
        author.apply_changes(survey.generate_changes(operation_count // TURN_COUNT))
        author.run_command("sync")
    case.wait_for_idle_machine()
    if uses_daemon:
        daemon = receiver.start_daemon()
        daemon.wait_until_complete()
        daemon.record_start("daemon")
    else:
        receiver.run_command("sync", step="sync")
    assert_files(receiver.directory, survey.files)
