# Bug: page-19
# Variants: --two-relays --open-file --cell --small-file --old-link --removed-device --double-click --lowered --recovery-directory
# Requires: chromium
"""Each function checks one false statement of the page, and its docstring names the control."""

from page_driver import *

root, relay, alice, bob = create_devices("alice", "bob")
alice.create_repository("birds", relay)
birds_id = alice.get_repository_id("birds")


def check_budget():
    """Small files are sent beyond the budget, under "Files continue at midnight UTC". The control has no small files."""
    alice.run_command("-C", "birds", "remote", "set", alice.get_remote_name("birds"), "--daily-budget", "200kB")
    for index in range(0 if IS_CONTROL else 400):
        alice.write_file(f"birds/{index}.bin", generate_bytes(index, 3500))
    alice.write_file("birds/photo.bin", generate_bytes(-1, 5_000_000))
    alice.sync_all(expected=None)
    alice.start_daemon()
    text = Browser(alice).wait_for_text("midnight UTC")
    status = alice.get_json("-C", "birds", "status", expected=None)
    are_small_files_sent = not IS_CONTROL and status["operations_not_held"] == 0
    statements = [line for line in text.splitlines() if "midnight UTC" in line]
    report_result(
        not are_small_files_sent or all(re.search("(?i)small|large|4 KiB", line) for line in statements),
        "small files wait, or each statement is about large files only",
        f"small files are sent: {are_small_files_sent}, statements: {statements}",
    )


def check_two_relays():
    """The time includes the upload to a second, slower relay, although one relay suffices. The control has one relay."""
    alice.run_command("-C", "birds", "remote", "set", alice.get_remote_name("birds"), "--upload-limit", "100kB")
    if not IS_CONTROL:
        alice.run_command("-C", "birds", "remote", "add", Relay(root, "second").url, "--upload-limit", "20kB")
    alice.write_file("birds/photo.bin", generate_bytes(1, 20_000_000))
    alice.start_daemon()

    def find_estimate():
        upload = alice.query_page("status.json")["upload"]
        return upload["done_bytes"] > 100_000 and upload["remaining_seconds"] and upload

    upload = wait_for_value(find_estimate, "an estimate after 100 kB")
    report_result(upload["remaining_bytes"] < 25_000_000, "the time of about 20 MB, which one relay lacks", upload)


def check_open_file():
    """Restoring a file that a program is writing says "Restored 1 file" and changes nothing. The control closes the file."""
    for content in ("first\n", "second\n"):
        alice.write_file("birds/notes.txt", content)
        alice.sync_all()
    alice.start_daemon()
    browser = Browser(alice, repository="birds", screen="history", path="notes.txt")
    with open(alice.root / "birds/notes.txt", "a", buffering=1) as file:
        file.write("third\n")
        if IS_CONTROL:
            file.close()
        browser.activate_control("Restore this version")
        browser.confirm_dialog()
        message, content = browser.wait_for_script(MESSAGE), alice.read_file("birds/notes.txt")
        is_restored = content == b"first\n"
        if not is_restored:
            file.write("fourth\n")
    alice.sync_all(expected=None)
    conflicts = alice.get_json("-C", "birds", "conflicts")["conflicts"]
    report_result(
        (message == "Restored 1 file.") == is_restored and not conflicts,
        "the file is restored, or the restore is refused, and there is no conflict",
        f"message: {message!r}, content: {content}, conflicts: {len(conflicts)}",
    )


def check_cell():
    """A cell that only Alice changed is shown as "changed differently". In the control she changes only the other cell."""
    alice.invite_device(bob, "birds", "Bob")
    base = "nest,site,observer,date,eggs,chicks\nA1,north,kim,05-01,2,0\nA2,east,lee,05-02,3,1\nA3,south,max,05-03,1,1\n"
    versions = [base.replace("05-02,3,1", cells) for cells in ("05-02,5,1" if IS_CONTROL else "05-02,5,2", "05-02,7,1")]
    edit_concurrently(alice, bob, "birds/nests.csv", base, *versions)
    alice.start_daemon()
    text = Browser(alice, repository="birds", screen="conflicts", path="nests.csv").wait_for_text("Keep this version")
    statements = [line for line in text.splitlines() if "changed differently" in line]
    report_result(not any("chicks" in line for line in statements), "only the column eggs was changed differently", statements)


def check_small_file():
    """An unsent file of 200 bytes can be freed, and is then "Not kept" and "Only on this device". The control's is large."""
    kill_process(relay.process)
    alice.write_file("birds/notes.bin", generate_bytes(1, 20_000 if IS_CONTROL else 200))
    alice.run_command("-C", "birds", "commit")
    alice.start_daemon()
    print(alice.call_page("POST", "evict", repository=birds_id, path="notes.bin"))
    text = Browser(alice, repository="birds", screen="files").wait_for_text("notes.bin")
    report_result("Not kept on this device · Only on this device" not in text, "no contradiction", text)


def remove_bob():
    """Returns Bob's link, after his device has learned of its removal. The control does not remove it."""
    link = alice.invite_device(bob, "birds", "Bob")
    if not IS_CONTROL:
        alice.run_command("-C", "birds", "member", "remove", bob.key)
    for device in (alice, bob):
        device.sync_all(expected=None)
    bob.start_daemon()
    return link


def check_old_link():
    """A removed device that pastes its old link is told that another device used it."""
    response = bob.call_page("POST", "join", invitation=remove_bob(), directory=bob.root, member_name="Bob")
    report_result("Another device" not in str(response) and (response[0] == 200) == IS_CONTROL, "no claim of another device", response)


def check_removed_device():
    """A removed device lists itself as a writer, and creates invitations that cannot work."""
    remove_bob()
    text = Browser(bob, repository="birds", screen="members").wait_for_text("this device")
    is_writer = re.search(r"\(this device\)\s+writer", text) is not None
    can_invite = bob.call_page("POST", "invite", repository=birds_id, role="writer")[0] == 200
    report_result(is_writer == can_invite == IS_CONTROL, f"both are {IS_CONTROL}", f"is a writer: {is_writer}, can invite: {can_invite}")


def check_double_click():
    """A double click on "Create an invitation" makes two open invitations, and shows one. The control clicks once."""
    alice.start_daemon()
    browser = Browser(alice, repository="birds", screen="members")
    for click_count in (1,) if IS_CONTROL else (1, 2):
        browser.focus_control("Create an invitation")
        x, y = browser.evaluate_script("{ const box = document.activeElement.getBoundingClientRect(); [box.x + 9, box.y + 9] }")
        for kind in ("mousePressed", "mouseReleased"):
            browser.call_method("Input.dispatchMouseEvent", type=kind, x=x, y=y, button="left", clickCount=click_count)
        browser.wait_for_text("Open invitations")
        browser.wait_for_action()
    count = alice.count_open_invitations("birds")
    report_result(count == 1, "1 open invitation", count)


def check_lowered():
    """A lowered member's work is "Excluded by the removal of a device". The control removes the member."""
    alice.invite_device(bob, "birds", "Bob")
    bob.write_file("birds/late.txt", "9 chicks\n")
    bob.sync_all()
    alice.run_command("-C", "birds", "member", *(["remove", bob.key] if IS_CONTROL else ["role", bob.key, "reader"]))
    alice.start_daemon()
    statement = re.search("Excluded.*", Browser(alice).wait_for_text("Excluded"))[0]
    report_result(re.search("remov" if IS_CONTROL else "role|lower", statement), "the statement names the cause", statement)


def check_recovery_directory():
    """A recovery directory on a mistyped drive is created with no question. In the control the drive exists."""
    (alice.root / "drive").mkdir()
    alice.write_file("seals/counts.txt", "12 seals\n")
    alice.start_daemon()
    directory = alice.root / ("drive" if IS_CONTROL else "dirve") / "key"
    response = alice.call_page("POST", "create", directory=alice.root / "seals", recovery_directory=directory, member_name="Alice")
    report_result((response[0] == 200) == directory.parent.exists() == IS_CONTROL, f"the key is created: {IS_CONTROL}", response)


option = next((argument for argument in sys.argv[1:] if argument != "--control"), "--budget")
globals()[f"check_{option[2:].replace('-', '_')}"]()
