"""Usage: GANNET=BINARY python3 cluster_load.py RECORD.jsonl [--seed N] [--features a,b] [--daemons N] [--steps N] [--concurrent 1] [--tbf 20mbit]
    [--weights purge=2,roles=1]

Runs devices and a relay under load and faults, and records each request and answer for check_record.py. It needs root.
Each edit inserts a unique token into a file. A token must reach every device unless a user action removed it.
Without --concurrent the devices take turns, and each `safe` verdict is audited at once by a clone from the relay.
"""

import argparse
import ctypes
import fcntl
import gzip
import hashlib
import io
import itertools
import json
import os
import pathlib
import random
import re
import shutil
import signal
import sqlite3
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import zipfile

FEATURES = (
    "custody,leave,documents,databases,restore,resolve,peers,bundles,rotate,tables,table_changes,roles,imports,purge,retention,"
    "kill,pause,cut,eio,read_error,power,home_restore,relay_kill,relay_wipe,relay_restore,volume,relay_power,relay_eio,"
    "geopackages,table_deletions,daemon_eio,index_loss,live_backup"
)
parser = argparse.ArgumentParser()
parser.add_argument("record")
for name, default in {
    "seed": 1,
    "devices": 4,
    "daemons": 0,
    "steps": 250,
    "concurrent": 0,
    "features": FEATURES,
    "fault_probability": 0.2,
    "keep": 0,
    "tbf": "",
    "weights": "",
}.items():
    parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
options = parser.parse_args()
features, BINARY = set(options.features.split(",")), os.path.abspath(os.environ["GANNET"])
FAULT_SOURCE = pathlib.Path(__file__).resolve().parents[2] / "crates/gannet-cli/tests/regressions/harness/fault_library.c"
CLONE_NEWNET, CLONE_NEWNS, EXT4_IOC_SHUTDOWN = 0x40000000, 0x20000, 0x8004587D
assert ctypes.CDLL(None).unshare(CLONE_NEWNET | CLONE_NEWNS) == 0, "cannot create the network and mount namespaces"
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def run_tool(*arguments, **keywords):
    return subprocess.run(list(map(str, arguments)), check=True, **keywords)


run_tool("mount", "--make-rprivate", "/")
run_tool("ip", "link", "set", "lo", "up")
ROOT = pathlib.Path(tempfile.mkdtemp(prefix="cluster-"))
run_tool("mount", "-t", "tmpfs", "-o", "size=2g", "none", ROOT)
run_tool(
    "nft",
    "-f",
    "-",
    text=True,
    input="table inet cluster {\n set cut { type gid; }\n chain output { type filter hook output priority 0; meta skgid @cut drop; }\n}",
)
if features & {"eio", "relay_eio", "daemon_eio"}:
    run_tool("cc", "-shared", "-fPIC", "-o", ROOT / "fault.so", FAULT_SOURCE)
record_file, record_lock, start_time = open(options.record, "w"), threading.Lock(), time.monotonic()
serial_numbers, group_ids, processes, versions = itertools.count(), itertools.count(20000), set(), []
audit_lock, relay_lock = threading.Lock(), threading.Lock()


def get_time():
    return round(time.monotonic() - start_time, 4)


def record_event(kind, **fields):
    event = {"kind": kind, "end": get_time(), **fields}
    with record_lock:
        print(json.dumps(event), file=record_file, flush=True)
    return event


def compute_digest(content):
    """Ignores the header fields that differ between two snapshots of one SQLite database."""
    return hashlib.sha256(content[100:] if content.startswith(b"SQLite format 3") else content).hexdigest()[:12]


def decode_content(content):
    if content.startswith(b"\x1f\x8b\x08"):
        return gzip.decompress(content)
    return zipfile.ZipFile(io.BytesIO(content)).read("data") if content.startswith(b"PK\x03\x04") else content


def encode_content(path, content):
    if path.endswith(".zip"):
        with zipfile.ZipFile(output := io.BytesIO(), "w") as archive:
            archive.writestr(zipfile.ZipInfo("data"), content, zipfile.ZIP_DEFLATED)
        return output.getvalue()
    return gzip.compress(content, mtime=0) if path.endswith(".gz") else content


def list_tokens(content):
    try:
        if content[68:72] == b"GPKG":
            connection = sqlite3.connect(":memory:")
            connection.deserialize(content[:18] + b"\1\1" + content[20:])
            content = str(connection.execute("SELECT name, note FROM nests").fetchall()).encode()
        return [token.decode() for token in re.findall(rb"<T(d\d+-\d+)>", decode_content(content))]
    except Exception:
        return []


def open_database(path, mode):
    connection = sqlite3.connect(f"file:{path}?mode={mode}", timeout=30, uri=True)
    # Below EXTRA, power loss can bring the deleted journal back, and SQLite then rolls the transaction back.
    connection.execute("PRAGMA synchronous = EXTRA")
    return connection


class Node:
    def __init__(self, name, has_disk=False):
        self.name, self.root, self.group_id, self.process, self.snapshot = name, ROOT / name, next(group_ids), None, None
        self.root.mkdir()
        if has_disk:
            run_tool("mkfs.ext4", "-q", "-b", 4096, "-m", 0, "-E", "lazy_journal_init=1", ROOT / f"{name}.img", "300M", capture_output=True)
            self.mount_disk()

    def mount_disk(self):
        run_tool("mount", "-o", "loop,noinit_itable", ROOT / f"{self.name}.img", self.root)

    def cut_power(self, commits_journal):
        descriptor = os.open(self.root, os.O_RDONLY)
        assert os.path.ismount(self.root) and os.major(os.fstat(descriptor).st_dev) == 7, f"{self.root} is not a loop mount"
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", 1 if commits_journal else 2))
        os.close(descriptor)
        while subprocess.run(["umount", self.root], capture_output=True).returncode:
            time.sleep(0.1)
        self.mount_disk()

    def spawn(self, arguments, prefix=(), **keywords):
        # A stopped process in the script's own group would get SIGHUP when the shell that started the script exits.
        process = subprocess.Popen(
            [*prefix, BINARY, *map(str, arguments)], group=self.group_id, process_group=0, stdin=subprocess.DEVNULL, cwd=ROOT, **keywords
        )
        processes.add(process)
        return process

    def stop(self):
        process, self.process = self.process, None
        if process:
            if process.poll() is not None:
                record_event("crash", node=self.name, code=process.returncode)
            process.kill()
            process.wait()

    def set_cut(self, is_cut):
        run_tool("nft", "add" if is_cut else "delete", "element", "inet", "cluster", "cut", f"{{ {self.group_id} }}")

    def create_fault_environment(self, kind, index):
        return {
            **os.environ,
            "LD_PRELOAD": str(ROOT / "fault.so"),
            "FAULT_PATH": f"{self.root}/",
            "FAULT_KIND": kind,
            "FAULT_INDEX": str(index),
        }


class Relay(Node):
    def start(self, *arguments, environment=None):
        volumes = ["--volume", self.root / "v0", "--volume", self.root / "v1"] if "volume" in features else []
        self.process = self.spawn(
            ["relay", *arguments, *volumes, "--data", self.root / "data", "--identity", ROOT / "identity", "--listen", "127.0.0.1:7440"],
            stdout=subprocess.PIPE,
            stderr=open(options.record + ".log", "a"),
            text=True,
            env=environment,
        )
        url = self.process.stdout.readline().strip()
        if environment and not url:
            return self.start()
        assert url.startswith("gannet://"), f"relay printed {url!r}, expected its URL"
        self.url = url

    def inject_fault(self, fault, rng):
        begin = get_time()
        if fault == "relay_pause":
            self.process.send_signal(signal.SIGSTOP)
            time.sleep(rng.choice([0.2, 2]))
            self.process.send_signal(signal.SIGCONT)
            return record_event("fault", fault=fault, node="relay", begin=begin)
        self.stop()
        if fault == "relay_restore" and not self.snapshot:
            self.snapshot, fault = shutil.copytree(self.root, ROOT / "relay.snapshot"), "relay_kill"
        elif fault in ("relay_restore", "relay_wipe"):
            for path in self.root.iterdir():
                shutil.rmtree(path)
            if fault == "relay_restore":
                shutil.copytree(
                    self.snapshot, self.root, dirs_exist_ok=True, ignore=shutil.ignore_patterns(*["*.sqlite*"] * rng.randrange(2))
                )
                self.snapshot = shutil.rmtree(self.snapshot)
        elif fault == "volume":
            shutil.rmtree(volume := self.root / rng.choice(["v0", "v1"]))
            volume.mkdir()
            (volume / "gannet-volume").touch()
        elif fault == "relay_power":
            self.cut_power(rng.random() < 0.5)
        environment = self.create_fault_environment("eio", rng.randrange(150)) if fault == "relay_eio" else None
        self.start(*["--repair"] * (fault == "relay_restore" and not (self.root / "data/blocks.sqlite").exists()), environment=environment)
        if "relay_power" in features and fault in ("relay_restore", "relay_wipe", "volume"):
            run_tool("sync", "--file-system", self.root)
        record_event("fault", fault=fault, node="relay", begin=begin)


class Device(Node):
    def __init__(self, name, is_daemon=False):
        super().__init__(name, "power" in features and name[0] == "d")
        self.is_daemon, self.directory, self.rng = is_daemon, self.root / "work", random.Random(f"{options.seed}{name}")
        self.pending, self.is_compact, self.command, self.was_compact = {}, False, None, False
        self.key = self.request("id", selects=False)["output"]["device_key"]

    def request(self, *arguments, selects=True, is_raw=False, fault=None, **fields):
        selection = ["-C", self.directory] if selects and self.directory.exists() else ["--repository", "work"] if selects else []
        begin, environment = get_time(), None
        if fault in ("eio", "enospc", "kill") and "eio" in features:
            environment = self.create_fault_environment(fault, int(200 ** self.rng.random()))
        prefix = []
        if fault == "read_error":
            call, first = self.rng.choice(["pread64"] * 3 + ["openat"] * 2 + ["statx", "getdents64"]), 3 + int(120 ** self.rng.random())
            fields["injection"] = f"inject={call}:error=EIO:when={first}..{first + self.rng.choice([0, 0, 1, 5, 60])}"
            prefix = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", f"trace={call}", "-e", fields["injection"]]
        process = self.spawn(
            ["--home", self.root / "home", *selection, *arguments, "--json"],
            prefix,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            env=environment,
        )
        if fault and not environment and not prefix:
            time.sleep(self.rng.random() * (1 if options.tbf else 0.06))
            process.send_signal(signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
            if fault == "pause":
                time.sleep(self.rng.choice([0.1, 1.5]))
                process.send_signal(signal.SIGCONT)
        try:
            stdout, stderr = process.communicate(timeout=90)
        except subprocess.TimeoutExpired:
            record_event("hang", node=self.name, arguments=list(map(str, arguments)))
            process.kill()
            stdout, stderr = process.communicate()
        processes.discard(process)
        try:
            output = {"digest": compute_digest(stdout), "length": len(stdout)} if is_raw else json.loads(stdout)
        except ValueError:
            output = None
        if arguments[0] == "ls" and output:
            fields["paths"] = [entry["path"] for entry in output.get("files", [])]
        summary = output and {
            key: value for key, value in output.items() if key not in ("operations", "files", "repositories", "members", "remotes")
        }
        event = record_event(
            "request",
            node=self.name,
            arguments=list(map(str, arguments)),
            begin=begin,
            code=process.returncode,
            fault=fault,
            output=summary,
            stderr=stderr[-300:].decode(errors="replace"),
            **fields,
        )
        return {**event, "output": output or {}}

    def start(self, environment=None):
        if self.is_daemon:
            self.process = self.spawn(
                ["--home", self.root / "home", "daemon", "--no-status-page", "--listen", f"127.0.0.1:{self.group_id}"],
                stdout=subprocess.PIPE,
                stderr=open(options.record + ".log", "a"),
                text=True,
                env=environment,
            )
        elif "peers" in features:
            self.process = self.spawn(
                ["--home", self.root / "home", "serve", "--listen", f"127.0.0.1:{self.group_id}"],
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                text=True,
            )
        url = self.process and self.process.stdout.readline().strip()
        if environment and not url:
            self.process.wait()
            return self.start()
        self.url = url

    def read_files(self):
        files = {}
        for parent, children, names in os.walk(self.directory):
            children[:] = [child for child in children if child != ".gannet"]
            for path in (pathlib.Path(parent, name) for name in names if not name.endswith(("-wal", "-shm", "-journal"))):
                try:
                    files[str(path.relative_to(self.directory))] = path.read_bytes()
                except FileNotFoundError:
                    pass
        return dict(sorted(files.items()))

    def record_change(self, action, path, before, after, source=None):
        old_tokens, new_tokens = set(list_tokens(before or b"")), set(list_tokens(after or b""))
        is_append = bool(before and after and after != before and after.startswith(before))
        record_event(
            "edit",
            node=self.name,
            action=action,
            path=path,
            source=source,
            digest=after and compute_digest(after),
            added=sorted(new_tokens - old_tokens),
            dropped=sorted(old_tokens - new_tokens),
            overwrites=before and self.was_compact and not is_append and compute_digest(before),
            extends=is_append and compute_digest(before),
        )
        self.pending.pop(path, None)
        if after is not None:
            self.pending[path] = compute_digest(after)

    def write_file(self, action, path, before, content, source=None):
        record_event("content", digest=compute_digest(content))
        target, temporary = self.directory / path, self.root / "temporary"
        target.parent.mkdir(exist_ok=True)
        with open(temporary, "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        temporary.rename(target)
        if "power" in features:
            run_tool("sync", "--file-system", self.root)
        self.record_change(action, path, before, content, source)

    def create_token(self):
        return f"<T{self.name}-{next(serial_numbers)}>".encode()

    def edit_directory(self):
        rng, files = self.rng, self.read_files()
        paths = [path for path in files if not path.endswith((".csv", ".gpkg")) and ".conflict-" not in path]
        action = rng.choices(
            ["create", "edit", "append", "truncate", "delete", "rename", "copy", "rename_edit"],
            [3 if len(paths) < 8 else 0.3, 6, 3, 0.6, 0.7, 1, 0.6, 0.5],
        )[0]
        extension = rng.choice([".bin"] * 3 + [".zip", ".gz"] * ("documents" in features) + [".db"] * ("databases" in features))
        path = rng.choice(paths) if paths else None
        if action == "create" or not paths:
            action, path, before = "create", f"p{rng.randrange(2)}/f{next(serial_numbers)}{extension}", None
        else:
            before = files[path]
        new_path = f"p{rng.randrange(2)}/f{next(serial_numbers)}{pathlib.Path(path).suffix}"
        if action == "delete":
            (self.directory / path).unlink()
            return self.record_change(action, path, before, None)
        if action == "copy":
            return self.write_file(action, new_path, None, before, path)
        if action.startswith("rename"):
            (self.directory / new_path).parent.mkdir(exist_ok=True)
            (self.directory / path).rename(self.directory / new_path)
            self.pending.pop(path, None)
            path, source = new_path, path
            self.record_change("rename", path, before, before, source)
            if action == "rename":
                return
        if path.endswith(".db"):
            (self.directory / path).parent.mkdir(exist_ok=True)
            connection = open_database(self.directory / path, "rwc")
            connection.executescript(
                f"CREATE TABLE IF NOT EXISTS t (a, b); INSERT INTO t VALUES ('{self.create_token().decode()}', randomblob(900));"
            )
            connection.close()
            return self.record_change("insert", path, before, (self.directory / path).read_bytes())
        create_bytes = rng.randbytes if path.endswith(".bin") else lambda length: rng.randbytes(length // 2).hex(" ").encode()
        content = (
            decode_content(before)
            if before
            else create_bytes(rng.choice([3000, 9000, 60_000, 300_000, 1_300_000 if path.endswith(".bin") else 20_000]))
        )
        offset = len(content) if action == "append" else rng.randrange(len(content))
        suffix = b"" if action == "truncate" else content[offset + rng.choice([0, 0, 50, 20_000]) :]
        content = content[:offset] + self.create_token() + create_bytes(rng.choice([4, 4, 2000, 90_000])) + suffix
        self.write_file(action, path, before, encode_content(path, content))

    def edit_table(self):
        rng = self.rng
        tables = {path: content for path, content in self.read_files().items() if path.endswith(".csv") and ".conflict-" not in path}
        if not tables:
            if "table_deletions" in features:
                self.write_file("create", f"table{next(serial_numbers)}.csv", None, create_table(rng))
            return
        path = rng.choice(list(tables))
        content, lines = tables[path], tables[path].splitlines(keepends=True)
        action = rng.choices(
            ["add_row", "correct_row", "rename_table", "delete_table"],
            [8] + [weight * ("table_changes" in features) for weight in (3, 0.4, 0.4)],
        )[0]
        if action == "add_row":
            self.write_file(
                action,
                path,
                content,
                content + b"%s,%s,%d,-\n" % (self.create_token(), rng.randbytes(6).hex().encode(), rng.randrange(999)),
            )
        elif action == "correct_row":
            indexes = [
                index
                for index, line in enumerate(lines)
                if line.startswith(b"<T") and line.endswith(b",-\n") and self.name.encode() not in line
            ]
            if indexes:
                index = rng.choice(indexes[-3:])
                lines[index] = lines[index][:-2] + self.create_token() + b"\n"
                self.write_file(action, path, content, b"".join(lines))
        elif action == "rename_table":
            (self.directory / path).rename(self.directory / (new_path := f"table{next(serial_numbers)}.csv"))
            self.pending.pop(path, None)
            self.record_change(action, new_path, content, content, path)
        elif "table_deletions" in features and rng.random() < 0.4:
            (self.directory / path).unlink()
            self.record_change(action, path, content, None)
        elif self.commit_changes():
            (self.directory / path).unlink()
            self.request("commit")
            # Known bug limits-8: nothing is restored once a concurrent version has taken the name.
            if not self.request("restore", path)["output"].get("file_count"):
                self.record_change(action, path, content, None)

    def edit_geopackage(self):
        rng = self.rng
        files = {path: content for path, content in self.read_files().items() if path.endswith(".gpkg") and ".conflict-" not in path}
        if not files:
            return self.write_file("create", f"nests{next(serial_numbers)}.gpkg", None, create_geopackage(rng))
        path = rng.choice(list(files))
        action = rng.choices(["add_feature", "correct_feature", "rename_table", "delete_table"], [8, 3, 0.4, 0.2])[0]
        if action == "rename_table":
            (self.directory / path).rename(self.directory / (new_path := f"nests{next(serial_numbers)}.gpkg"))
            return self.record_change(action, new_path, files[path], files[path], path)
        if action == "delete_table":
            (self.directory / path).unlink()
            return self.record_change(action, path, files[path], None)
        if not (self.directory / path).exists():
            return
        token, connection = self.create_token().decode(), open_database(self.directory / path, "rw")
        statement = "INSERT INTO nests (name, site, note) VALUES (?, ?, '-')"
        if action == "correct_feature":
            statement = "UPDATE nests SET note = ? WHERE fid = (SELECT max(fid) FROM nests WHERE note = '-' AND name NOT LIKE ?)"
        with connection:
            cursor = connection.execute(statement, [token, rng.randbytes(6).hex() if action == "add_feature" else f"<T{self.name}-%"])
        connection.close()
        added = [token[2:-1]] * cursor.rowcount
        record_event("edit", node=self.name, action=action, path=path, digest=None, added=added, dropped=[], overwrites=None)

    def commit_changes(self, fault=None):
        begin = get_time()
        result = self.request("commit", "--allow-mass-deletion", fault=fault)
        if result["code"] != 0:
            return False
        pending, self.pending = self.pending, {}
        entries = {entry["path"]: entry for entry in self.request("ls")["output"].get("files", [])} if pending else {}
        for path, digest in pending.items():
            operation = entries.get(path, {}).get("operation_id")
            if operation in result["output"]["operation_ids"]:
                if self.request("cat", path, "--at", operation, is_raw=True)["output"]["digest"] == digest:
                    versions.append(
                        record_event(
                            "version",
                            node=self.name,
                            path=path,
                            operation=operation,
                            digest=digest,
                            begin=begin,
                            size=entries[path]["size"],
                        )
                    )
        return True

    def request_dropping(self, path, *arguments):
        """Runs a command by which the user gives up the tokens in the files whose names start with the stem of `path`."""
        stem = path.split(".")[0] + "."
        tokens = [token for other, content in self.read_files().items() if other.startswith(stem) for token in list_tokens(content)]
        is_current = not {problem["kind"] for problem in self.request("status")["output"].get("problems", [])} & {
            "waiting_for_content",
            "outdated",
            "not_updated",
        }
        if is_current and self.request("status")["output"].get("files_not_selected") == 0:
            record_event(
                "edit",
                node=self.name,
                action=arguments[0],
                path=path,
                digest=None,
                added=[],
                dropped=tokens,
                overwrites=None,
                is_beside_daemon=self.is_daemon,
            )
            self.pending.pop(path, None)
            return self.request(*arguments)

    def run_action(self):
        rng = self.rng
        weights = {"edit": 10, "commit": 4, "sync": 7, "status": 1, "verify": 0.15, "read": 1}
        optional = {
            "tables": 4,
            "geopackages": 3,
            "daemon_eio": 0.5 * self.is_daemon,
            "index_loss": 0.2,
            "damage": 0.8,
            "custody": 3,
            "leave": 0.25,
            "restore": 0.7,
            "resolve": 0.7,
            "peers": 1.5,
            "bundles": 0.5,
            "rotate": 0.2,
            "roles": 0.4,
            "imports": 0.6,
            "purge": 0.2,
            "retention": 0.2,
            "power": 0.6,
            "home_restore": 0.4,
            "cut": 0.15,
            "kill": 0.4,
        }
        weights.update({name: weight for name, weight in optional.items() if name in features})
        weights.update({name: float(weight) for name, weight in re.findall(r"(\w+)=([\d.]+)", options.weights)})
        action, begin = rng.choices(list(weights), list(weights.values()))[0], get_time()
        faults = [fault for fault in ("kill", "pause", "eio", "read_error") if fault in features] + ["enospc"] * ("eio" in features)
        fault = rng.choice(faults) if faults and rng.random() < options.fault_probability else None
        is_admin, version = self in devices[:2], rng.choice(versions) if versions else None
        if action in ("edit", "tables", "geopackages"):
            try:
                {"edit": self.edit_directory, "tables": self.edit_table, "geopackages": self.edit_geopackage}[action]()
            except FileNotFoundError as error:
                record_event("edit_error", node=self.name, error=str(error))
            except sqlite3.DatabaseError as error:
                record_event("database_error", node=self.name, error=str(error))
        elif action == "commit":
            self.commit_changes(fault)
        elif action == "sync":
            if not fault:
                self.commit_changes()
            has_content = rng.random() < 0.85
            result = self.request(
                "sync",
                "--allow-mass-deletion",
                "--timeout",
                8,
                *["--no-content"] * (not has_content),
                fault=fault,
                is_relay_sync=has_content,
            )
            if has_content and result["code"] == 0:
                verdict = self.request("status")["output"].get("verdict")
                record_event("claim", node=self.name, begin=result["begin"], verdict=verdict)
                if rng.random() < 0.25 and audit_lock.acquire(blocking=False):
                    audit_relay("load", [version for version in versions if version["node"] == self.name][-6:])
                    audit_lock.release()
        elif action == "read":
            record_event("read", node=self.name, files={path: compute_digest(content) for path, content in self.read_files().items()})
        elif action in ("status", "verify"):
            self.request(action)
            operations = self.request("log")["output"].get("operations")
            if operations:
                record_event("log", node=self.name, begin=begin, operations=[operation["id"][:12] for operation in operations])
        elif action == "peers":
            self.request(
                "sync", rng.choice([peer for peer in devices if peer is not self]).url, "--allow-mass-deletion", "--timeout", 4, fault=fault
            )
        elif action == "bundles":
            bundles = sorted(ROOT.glob("*.bundle"))
            if bundles:
                self.request("bundle", "apply", rng.choice(bundles), fault=fault)
            self.request("bundle", "create", ROOT / f"{self.name}.bundle")
        elif action == "custody":
            pattern = rng.choice(["p0/", "p1/", "*", version["path"] if version else "*"])
            arguments = rng.choice([["evict", pattern]] * 2 + [["pin", "*"]] * 3 + [["compact"]] * 3 + [["compact", "--off"]])
            self.was_compact |= arguments == ["compact"]
            self.request(*arguments, fault=fault)
        elif action == "leave" and sum(version["node"] == self.name for version in versions) > 5:
            if self.request("leave", *["--force"] * (rng.random() < 0.5))["code"] == 0:
                record_event("fault", fault="leave", node=self.name, begin=begin)
                for _ in range(20):
                    if (
                        self.request("clone", repository_url, self.directory, "--timeout", 8, selects=False)["code"] in (0, 3)
                        and (self.directory / ".gannet").exists()
                    ):
                        break
                    if not options.concurrent:
                        rng.choice([peer for peer in devices if peer is not self]).request("sync", "--timeout", 8)
        elif action == "restore" and version and self.commit_changes():
            self.request_dropping(version["path"], "restore", version["path"], "--at", version["operation"])
        elif action == "resolve" and self.commit_changes():
            for conflict in self.request("conflicts")["output"].get("conflicts", [])[:1]:
                self.request_dropping(
                    conflict["path"], "resolve", conflict["path"], *["--merge"] * conflict["path"].endswith((".csv", ".gpkg"))
                )
        elif action == "rotate" and is_admin:
            outsider = Device(f"x{next(serial_numbers)}")
            if (
                self.request("member", "add", outsider.key, "--role", "reader")["code"] == 0
                and self.request("member", "remove", outsider.key)["code"] == 0
            ):
                record_event("removal", node=self.name, key=outsider.key)
                removed_devices.append(outsider)
        elif action == "roles" and is_admin:
            self.request("member", "role", devices[-1].key, rng.choice(["reader", "writer", "admin"]))
        elif action == "imports" and is_admin:
            self.request("--repository", "organization:team", "sync", "--timeout", 8, selects=False) if rng.random() < 0.5 else None
            person = rng.choice(people)
            role = rng.choice(["reader", "writer", "none"])
            (self.root / "people.csv").write_text(
                f"person,key,repository,role\n{person.name},{person.key if role != 'none' else ''},survey,{role}\n"
            )
            self.request("organization", "import", self.root / "people.csv", selects=False, fault=fault)
            if fault:
                self.request("organization", "import", self.root / "people.csv", selects=False)
            self.request("sync", "--all", "--allow-mass-deletion", "--timeout", 8, selects=False)
        elif action == "purge" and is_admin and version and self.commit_changes():
            operations = [operation["id"] for operation in self.request("log", version["path"])["output"].get("operations", [])]
            result = self.request_dropping(
                version["path"], "purge", version["path"], "--recovery-home", recovery.root / "home", *["--keep-current"] * rng.randrange(2)
            )
            if result:
                record_event(
                    "release",
                    node=self.name,
                    path=version["path"],
                    operations=operations,
                    is_done=result["code"] == 0,
                    keeps_current="--keep-current" in result["arguments"],
                )
        elif action == "retention" and is_admin:
            record_event("release", node=self.name, path=None, is_done=False)
            self.request("retention", "set", "--versions", 1)
            self.request("release", "approve", "--all", "--recovery-home", recovery.root / "home")
        elif action == "cut":
            self.set_cut(True)
            self.request("sync", "--allow-mass-deletion", "--timeout", 1, is_cut=True)
            threading.Timer(rng.choice([0, 3]) * options.concurrent, self.set_cut, [False]).run()
            record_event("fault", fault=action, node=self.name, begin=begin)
        elif action == "damage":
            # Only content that the relay holds is damaged, so this feature excludes the relay's losses.
            packs = [path for path in sorted((self.root / "home").rglob("*.pack")) if path.stat().st_size > 1000]
            if packs and self.request("sync", "--allow-mass-deletion", "--timeout", 8)["code"] == 0:
                with open(pack := rng.choice(packs), "r+b") as file:
                    for _ in range(3):
                        file.seek(rng.randrange(100, max(101, pack.stat().st_size - 8)))
                        file.write(b"damaged!")
                record_event("fault", fault=action, node=self.name, begin=begin)
        elif action in ("daemon_eio", "index_loss"):
            self.stop()
            if action == "index_loss":
                for path in (self.root / "home").rglob("history.sqlite*"):
                    path.unlink()
            self.start(self.create_fault_environment("eio", rng.randrange(400)) if action == "daemon_eio" else None)
            record_event("fault", fault=action, node=self.name, begin=begin)
        elif action == "home_restore" and "live_backup" in features and self.is_daemon and not self.snapshot:
            # A copy of a stopped process's files equals a snapshot of the file system.
            self.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            self.snapshot = shutil.copytree(self.root / "home", ROOT / f"{self.name}.snapshot", ignore=shutil.ignore_patterns("listeners"))
            self.process.send_signal(signal.SIGCONT)
        elif action in ("kill", "power", "home_restore"):
            if action == "power":
                self.request("sync", "--allow-mass-deletion", "--timeout", 8, fault="kill")
            self.stop()
            if action == "power":
                self.cut_power(rng.random() < 0.5)
            elif action == "home_restore" and not self.snapshot:
                self.snapshot, action = (
                    shutil.copytree(self.root / "home", ROOT / f"{self.name}.snapshot", ignore=shutil.ignore_patterns("listeners")),
                    "kill",
                )
            elif action == "home_restore":
                shutil.rmtree(self.root / "home")
                shutil.copytree(self.snapshot, self.root / "home")
                self.snapshot = shutil.rmtree(self.snapshot)
                run_tool("sync", "--file-system", self.root)
            self.start()
            record_event("fault", fault=action, node=self.name, begin=begin)


def create_table(rng):
    return b"id,site,count,note\n" + b"".join(b"r%d,%s,%d,x\n" % (index, rng.randbytes(3).hex().encode(), index) for index in range(400))


def create_geopackage(rng):
    with tempfile.TemporaryDirectory(dir=ROOT) as directory:
        source, target = pathlib.Path(directory, "nests.csv"), pathlib.Path(directory, "nests.gpkg")
        source.write_text("name,site,note\n" + "".join(f"n{index},s{rng.randbytes(5).hex()},x\n" for index in range(30)))
        run_tool("ogr2ogr", target, source)
        return target.read_bytes()


def record_secrets():
    """Records cleartext on the relay's disk, the relay's token in logs, and secrets that other users can read."""
    pattern = re.compile(rb"<Td\d+-\d+>|table\d*\.csv|p[01]/f\d+\.(bin|zip|gz|db)|id,site,count,note|SQLite format 3.{53}GPKG")
    files = [path for path in relay.root.rglob("*") if path.is_file()]
    private_paths = [ROOT / "identity", *(path for device in devices for path in (device.root / "home", device.directory / ".gannet"))]
    token = re.search("token=([^&]+)", relay.url)[1]
    record_event(
        "secrets",
        cleartext=[path.name for path in files if path.exists() and pattern.search(path.read_bytes())],
        is_token_exposed=token in pathlib.Path(options.record + ".log").read_text() + repository_url,
        readable=[str(path.relative_to(ROOT)) for path in private_paths if path.stat().st_mode & 0o077],
    )


def audit_relay(phase, selected_versions):
    """Records the operations and versions that a member with an empty home gets from the relay alone."""
    begin = get_time()
    shutil.rmtree(auditor.root)
    shutil.copytree(ROOT / "auditor.home", auditor.root / "home")
    clone = auditor.request(
        "clone",
        repository_url,
        *([auditor.directory] if phase != "load" else ["--bare", "--no-content"]),
        "--wait",
        "--timeout",
        15,
        selects=False,
    )
    identifiers = [operation["id"] for operation in auditor.request("log")["output"].get("operations", [])]
    digests, remaining = {}, list(selected_versions)
    for round_index in range(2):
        for version in list(remaining):
            names = [version["path"]]
            for name in names:
                result = auditor.request("cat", name, "--at", version["operation"], is_raw=True)
                digests[version["operation"] + version["path"]] = result["output"]["digest"] if result["code"] == 0 else None
                if digests[version["operation"] + version["path"]] == version["digest"]:
                    remaining.remove(version)
                    break
                if len(names) == 1 and result["code"] == 0:
                    names += [
                        entry["path"]
                        for entry in auditor.request("ls", "--at", version["operation"])["output"]["files"]
                        if entry["is_conflict_copy"] and entry["operation_id"] == version["operation"]
                    ]
        if remaining and round_index == 0:
            auditor.request("sync", "--wait", "--timeout", 15)
    record_event(
        "audit", phase=phase, begin=begin, code=clone["code"], operations=identifiers, digests=digests, **describe_directory(auditor)
    )


def describe_directory(device):
    files = device.read_files()
    return {
        "files": {path: compute_digest(content) for path, content in files.items()},
        "tokens": {path: list_tokens(content) for path, content in files.items()},
    }


def settle_cluster(phase):
    for _ in range(4):
        for device in devices:
            device.request("sync", "--all", "--allow-mass-deletion", "--wait", "--timeout", 15, selects=False, phase=phase)
    for device in devices:
        status = device.request("status")["output"]
        record_event(
            "final",
            phase=phase,
            node=device.name,
            problems=[
                [problem["kind"], problem["detail"], [file["path"] for file in problem["files"]]] for problem in status.get("problems", [])
            ],
            history=device.request("export-history", is_raw=True)["output"]["digest"],
            verify=device.request("verify")["code"],
            members=sorted(
                [member["key"][:12], member["role"]] for member in device.request("member", "list")["output"].get("members", [])
            ),
            **describe_directory(device),
        )
    audit_relay(phase, versions)


def run_guarded(function):
    try:
        function()
    except Exception:
        record_event("harness_error", trace=traceback.format_exc())


def run_relay_faults(probability):
    faults = sorted(features & {"relay_kill", "relay_wipe", "relay_restore", "volume", "relay_power", "relay_eio"}) + ["relay_pause"] * (
        "pause" in features and options.concurrent
    )
    if faults and cluster_rng.random() < probability:
        relay.inject_fault(cluster_rng.choice(faults), cluster_rng)


try:
    open(options.record + ".log", "w").close()
    record_event("start", options=vars(options))
    cluster_rng, relay, removed_devices = random.Random(options.seed), Relay("relay", "relay_power" in features), []
    relay.start()
    devices = [Device(f"d{index}", index >= options.devices - options.daemons) for index in range(options.devices)]
    auditor, recovery, people = Device("auditor"), Device("recovery"), [Device(f"person{index}") for index in range(2)]
    shutil.copytree(auditor.root / "home", ROOT / "auditor.home")
    creator = devices[0]
    repository_url = creator.request("init", creator.directory, "--relay", relay.url, "--recovery-key", recovery.key, selects=False)[
        "output"
    ]["url"]
    for device in devices[1:] + [auditor]:
        creator.request("member", "add", device.key, "--role", "admin" if device is devices[1] else "writer")
    if "tables" in features:
        creator.write_file("create", "table.csv", None, create_table(cluster_rng))
    if "geopackages" in features:
        creator.write_file("create", "nests.gpkg", None, create_geopackage(cluster_rng))
    creator.request("sync")
    for device in devices[1:]:
        assert device.request("clone", repository_url, device.directory, selects=False)["code"] == 0
    if "imports" in features:
        creator.request("organization", "create", "team", "--relay", relay.url, "--key-home", ROOT / "organization", selects=False)
        creator.request("--repository", "organization:team", "member", "add", devices[1].key, "--role", "admin", selects=False)
        (ROOT / "people.csv").write_text(
            "person,key,repository,role\n" + "".join(f"{person.name},{person.key},survey,reader\n" for person in people)
        )
        creator.request("organization", "import", ROOT / "people.csv", selects=False)
        creator.request("sync", "--all", selects=False)
        for repository in creator.request("repositories", selects=False)["output"]["repositories"]:
            if repository["name"] != "work":
                url = relay.url.replace("?", f"/{repository['repository_id']}?")
                assert devices[1].request("clone", url, "--bare", selects=False)["code"] == 0
    for device in devices:
        run_tool("sync", "--file-system", device.root)
        device.start()
    if options.tbf:
        run_tool("ip", "link", "set", "lo", "mtu", 1500)
        run_tool("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", options.tbf, "burst", "20k", "latency", "150ms")
    if options.concurrent:
        threads = [
            threading.Thread(
                target=run_guarded,
                daemon=True,
                args=[
                    lambda device=device: [
                        (device.run_action(), time.sleep(device.rng.random() * 0.15)) for _ in range(options.steps // len(devices))
                    ]
                ],
            )
            for device in devices
        ]
        [thread.start() for thread in threads]
        while any(thread.is_alive() for thread in threads):
            time.sleep(0.3)
            run_relay_faults(0.08)
    for _ in range(0 if options.concurrent else options.steps // 3):
        device = cluster_rng.choice(devices)
        for _ in range(3):
            device.run_action()
        run_relay_faults(0.06)
    record_event("load_end")
    if options.tbf:
        run_tool("tc", "qdisc", "del", "dev", "lo", "root")
    if "relay_eio" in features:
        relay.inject_fault("relay_kill", cluster_rng)
    for device in devices * ("daemon_eio" in features):
        device.stop()
        device.start()
    if "roles" in features:
        for device in devices + devices[:1]:
            device.request("sync", "--timeout", 8)
        creator.request("member", "role", devices[-1].key, "writer")
    for device in devices * 2 * ("damage" in features):
        device.request("verify", "--repair")
        device.request("sync", "--allow-mass-deletion", "--wait", "--timeout", 15)
    for device in devices:
        device.request("pin", "*")
    settle_cluster("settled")
    for device in removed_devices:
        record_event("removed_access", code=device.request("clone", repository_url, "--bare", selects=False)["code"])
    record_secrets()
    for device in devices[:2] * 2 * ("imports" in features):
        device.request("organization", "reconcile", selects=False)
        for admin in devices[:2] * 2:
            admin.request("sync", "--all", "--allow-mass-deletion", "--wait", "--timeout", 15, selects=False)
    for device in devices[:2] * ("imports" in features):
        members = device.request("--repository", "survey", "member", "list", selects=False)["output"].get("members", [])
        record_event(
            "organization",
            node=device.name,
            people=device.request("organization", "list", selects=False)["output"].get("people"),
            roles={person.name: {member["key"]: member["role"] for member in members}.get(person.key) for person in people},
        )
    relay.inject_fault("relay_wipe", cluster_rng)
    settle_cluster("refilled")
    for device in devices * ("custody" in features):
        for other in devices:
            other.stop()
        device.request("compact")
        relay.inject_fault("relay_wipe", cluster_rng)
        for _ in range(3):
            device.request("sync", "--wait", "--timeout", 15)
        audit_relay("sole_" + device.name, [])
        record_event("sole_holder", node=device.name, **describe_directory(device))
    record_event("end")
except Exception:
    record_event("harness_error", trace=traceback.format_exc())
finally:
    for process in list(processes):
        process.kill()
        process.wait()
    if options.keep:
        run_tool("cp", "-a", ROOT, options.record + ".state")
    subprocess.run(["umount", "--recursive", "--lazy", ROOT])
    ROOT.rmdir()
