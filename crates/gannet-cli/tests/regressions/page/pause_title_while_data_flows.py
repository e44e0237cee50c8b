# Bug: page-11
# Variants: --created --rate-limit
# Requires: chromium
"""With one of two repositories paused, the title says that sync is paused, and there is no "Pause all".

--created creates the second repository after "Pause all". The control of both pauses every repository.
--rate-limit checks that the paused repository's upload limit still applies to the relay. Its control does not pause.
"""

from page_driver import *

LIMIT_BYTES, FILE_BYTES = 20_000, 300_000
root, relay, alice = create_devices("alice")
alice.create_repository("birds", relay)
if not has_option("--created"):
    alice.create_repository("seals", relay)
alice.run_command("-C", "birds", "remote", "set", alice.get_remote_name("birds"), "--upload-limit", LIMIT_BYTES)
alice.start_daemon()
alice.wait_until_safe()
birds_id = alice.get_repository_id("birds")


def get_seals():
    return next((item for item in alice.query_page("status.json")["repositories"] if item["name"] == "seals"), {})


if has_option("--rate-limit"):
    alice.query_page("pause", "POST", repository=birds_id, is_paused=str(not IS_CONTROL).lower())
    kill_process(alice.daemon)
    alice.write_file("seals/photo.bin", generate_bytes(1, FILE_BYTES))
    alice.run_command("-C", "seals", "commit")
    start_time = time.monotonic()
    alice.start_daemon()
    wait_for_value(lambda: alice.get_json("-C", "seals", "status", expected=None)["verdict"] == "safe", "the upload")
    duration_s = time.monotonic() - start_time
    report_result(duration_s > 0.7 * FILE_BYTES / LIMIT_BYTES, f"an upload of about {FILE_BYTES / LIMIT_BYTES} s", f"{duration_s:.1f} s")

alice.query_page("pause", "POST", repository="" if has_option("--created") else birds_id, is_paused="true")
if has_option("--created"):
    alice.query_page("create", "POST", directory=alice.root / "seals", creates_directory="true", relay_address=relay.url, member_name="A")
if IS_CONTROL:
    alice.query_page("pause", "POST", is_paused="true")
browser = Browser(alice)


def read_settled_screen():
    """Returns the title and the text, once no repository is being checked or synced."""
    title, text = browser.evaluate_script("[document.title, document.body.innerText]")
    return (
        "Resume" in text
        and "seals" in text
        and not re.match("Checking|Syncing|Stay online|Loading|Status unknown", title)
        and (title, text)
    )


title, text = wait_for_value(read_settled_screen, "a settled title")
is_paused = any(problem["kind"] == "paused" for problem in get_seals()["problems"])
report_result(
    is_paused or (not re.match(r"(Automatic s|S)ync is paused ·", title) and "Pause all" in text),
    'while a repository syncs, the title does not call the device paused, and "Pause all" is offered',
    f"seals is paused: {is_paused}, title: {title}, has the control: {'Pause all' in text}",
)
