# Bug: clients-5
# Variants: --missing-directory --mass-deletion --open-file --operations-only --quota --absent-content
"""ST-9: a daemon prints `stalled` with the cause instead of `complete`, and `complete` once that cause has ended.

Without an option, a second repository has no remote. --control leaves the cause out.
"""

from network_driver import *

root = set_up()
relay = Relay(root, "relay", "--repository-quota", "1MB")
_, (ship, office) = create_team(root, relay.url, ["ship", "office"])
for index in range(200):
    ship.write_file(f"notes/{index}.txt", b"%d\n" % index)
ship.run("sync")
remote_name, moved_path = get_remote_name(ship), ship.root / "moved"
if IS_CONTROL:
    expected_problem, end_cause = None, None
elif "--missing-directory" in sys.argv:
    ship.directory.rename(moved_path)
    expected_problem, end_cause = "working_directory_missing", lambda: moved_path.rename(ship.directory)
elif "--mass-deletion" in sys.argv:
    (ship.directory / "notes").rename(moved_path)
    expected_problem, end_cause = "mass_deletion", lambda: moved_path.rename(ship.directory / "notes")
elif "--open-file" in sys.argv:
    script = "import os, time\nfile = open('video.mp4', 'ab', 0)\nwhile True: file.write(os.urandom(20)); time.sleep(0.02)"
    writer = subprocess.Popen([sys.executable, "-c", script], cwd=ship.directory)
    atexit.register(writer.kill)
    require(wait_until(lambda: ship.read_file("video.mp4"), 30), "the writer did not start")
    expected_problem, end_cause = "uncommitted", writer.kill
elif "--operations-only" in sys.argv:
    ship.run("remote", "set", remote_name, "--operations-only")
    ship.write_file("photo.jpg", os.urandom(100_000))
    expected_problem, end_cause = "not_held", lambda: ship.run("sync", replace_authority(relay.url, f"localhost:{relay.port}"))
elif "--quota" in sys.argv:
    ship.write_file("photo.jpg", os.urandom(3_000_000))
    expected_problem, end_cause = "remote_refused", None
elif "--absent-content" in sys.argv:
    office.write_file("photo.jpg", os.urandom(100_000))
    office.run("sync", "--no-content")
    expected_problem, end_cause = "waiting_for_content", lambda: office.run("sync")
else:
    ship.run("init", moved_path)
    expected_problem, end_cause = "not_held", lambda: ship.run("-C", moved_path, "remote", "add", relay.url)
daemon = Daemon(ship)


def has_expected_problem():
    return any('"event":"stalled"' in line and f'"problem":"{expected_problem}"' in line for _, line in daemon.lines)


wait_until(lambda: has_expected_problem() or daemon.list_event_times("complete"), 90)
is_reported = IS_CONTROL or (has_expected_problem() and not daemon.list_event_times("complete"))
if is_reported and end_cause:
    end_cause()
is_complete = is_reported and (not (IS_CONTROL or end_cause) or daemon.wait_for_event("complete", 120))
daemon.print_log()
report_result(
    f"`stalled` with {expected_problem}, then `complete`", f"reported: {is_reported}, completed: {is_complete}", is_reported and is_complete
)
