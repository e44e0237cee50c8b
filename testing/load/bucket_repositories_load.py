"""Fills 24 repositories until their history needs shards, and kills or replaces the relay while it uploads them.

Usage, in a network namespace: gannet-bucket --delay-ms 30 --fault-probability 0.05 -- python3 bucket_repositories_load.py SEED,
with regressions/harness on PYTHONPATH. After each flush that succeeds, the relay loses its machine, and a new member must get
every history and file from the bucket alone. It exits with 1 otherwise.
"""

import random

from file_driver import *

SEED, REPOSITORY_COUNT, ROUND_COUNT, OPERATION_COUNT = int(sys.argv[1]), 24, 3, 800
rng, root = random.Random(SEED), pathlib.Path(tempfile.mkdtemp())
atexit.register(lambda: ([kill_process(process) for process in processes], shutil.rmtree(root)))
options = ["--object-store", os.environ["GANNET_TEST_BUCKET"]]
relay, author, observer = Relay(root, "relay", *options), Device(root, "author"), Device(root, "observer")
shutil.copytree(observer.home, root / "empty-home")
urls, contents = {}, {}
for name in (f"r{index}" for index in range(REPOSITORY_COUNT)):
    urls[name] = author.get_json("init", "--bare", "--relay", relay.url, "--name", name)["url"]
    author.run_command("member", "add", observer.key, "--repository", name)


def repeat_command(device, *arguments):
    """Repeats a command that exits with 3, as it does while the relay catches up."""
    is_done = wait_until(lambda: device.run_command(*arguments, expected=(0, 3)).returncode == 0, 200)
    require_condition(is_done, f"gannet {arguments} still exits with 3 after 200 s")


def restart_relay(loses_machine):
    kill_process(relay.process)
    if loses_machine:
        shutil.rmtree(relay.data)
    relay.start_process(*options)


for round_index in range(ROUND_COUNT):
    for name in urls:
        path = f"{round_index}.bin"
        contents[name, path] = rng.randbytes(rng.choice([20_000, 900_000]))
        (root / "staged").write_bytes(contents[name, path])
        lines = [{"path": f"{round_index}/{index}", "text": rng.randbytes(2000).hex()} for index in range(OPERATION_COUNT)]
        lines.append({"path": path, "file": str(root / "staged")})
        author.run_command("apply", "--repository", name, stdin="\n".join(map(json.dumps, lines)).encode())
    repeat_command(author, "sync", "--all")
    for _ in range(3):
        flush = spawn_process([BINARY, "relay", "flush", "--data", relay.data], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(rng.uniform(0.1, 2.5))
        kill_process(flush)
        restart_relay(loses_machine=rng.random() < 0.3)
        repeat_command(author, "sync", "--all")
    repeat_command(author, "relay", "flush", "--data", relay.data)
    restart_relay(loses_machine=True)
    shutil.rmtree(observer.home)
    shutil.copytree(root / "empty-home", observer.home)
    for name, url in urls.items():
        if observer.run_command("clone", url, "--bare", expected=(0, 3)).returncode:
            repeat_command(observer, "clone", url, "--bare")
        histories = {device.run_command("export-history", "--repository", name).stdout for device in (author, observer)}
        wrong_paths = [
            path
            for (owner, path), content in contents.items()
            if owner == name and observer.run_command("cat", path, "--repository", name, expected=None).stdout != content
        ]
        if len(histories) > 1 or wrong_paths:
            report_result(False, f"round {round_index}: all of {name}", f"{len(histories)} histories, wrong files {wrong_paths}")
print(f"seed {SEED}: passed; the log has {sum(path.stat().st_size for path in relay.data.rglob('*.log')) >> 20} MiB")
