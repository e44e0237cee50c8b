# Bug: page-15
# Variants: --stopped --nested
"""A recovery join into a path that is a file shows an error, and has made the device an admin.

--stopped stops the daemon while Create checks a silent relay, which leaves a repository with no directory.
--nested joins into the directory of another repository, which Create refuses.
--control uses a good directory, or a relay that answers.
"""

from page_driver import *

root, relay, laptop, spare = create_devices("laptop", "spare")
recovery_home, recovery_options = create_recovery_key(root)
laptop.create_repository("birds", relay, *recovery_options)
link = laptop.get_json("invite", "create", "birds")["invitation"]
laptop.sync_all()
spare.start_daemon()

if has_option("--stopped"):
    stream, datagrams = socket.create_server(("127.0.0.1", 0)), socket.socket(type=socket.SOCK_DGRAM)
    datagrams.bind(stream.getsockname())
    silent_url = relay.url.replace(f":{relay.port}", f":{stream.getsockname()[1]}", 1)
    spare.write_file("seals/counts.txt", "12 seals\n")
    spare.query_page("setup")

    def send_request():
        with contextlib.suppress(OSError):
            spare.call_page(
                "POST", "create", directory=spare.root / "seals", relay_address=relay.url if IS_CONTROL else silent_url, member_name="A"
            )

    request = threading.Thread(target=send_request)
    request.start()
    wait_for_value(lambda: not request.is_alive() or select.select([stream, datagrams], [], [], 0)[0], "the check of the relay")
    spare.daemon.terminate()
    spare.daemon.wait()
    directories = [repository["working_directory"] for repository in spare.list_repositories()]
    report_result(all(directories), "no repository without a directory", directories)

if has_option("--nested"):
    spare.create_repository("seals", relay)
    directory = spare.root if IS_CONTROL else spare.root / "seals/inner"
    response = spare.call_page("POST", "join", invitation=link, directory=directory, member_name="Bob")
else:
    spare.write_file("notes.txt", "a file\n")
    directory = spare.root if IS_CONTROL else spare.root / "notes.txt"
    response = spare.call_page(
        "POST", "recover", recovery_directory=recovery_home, relay_address=relay.url, directory=directory, member_name="A"
    )
laptop.sync_all()
is_member = laptop.get_role("birds", spare) is not None
report_result(
    (response[0] == 200) == is_member == IS_CONTROL,
    f"the join succeeds and adds the device: {IS_CONTROL}",
    f"{response}, added: {is_member}",
)
