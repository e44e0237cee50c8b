# Bug: page2-5
"""The daemon is killed during a join on the page. After its restart, no file above 4 KiB ever arrives.

--control lets the join finish first.
"""

from page_driver import *

root, relay, alice, bob = create_devices("alice", "bob")
alice.create_repository("birds", relay)
photograph = generate_bytes(0, 50_000)
alice.write_file("birds/nest.jpg", photograph)
for index in range(2000):
    alice.write_file(f"birds/forms/{index}.xml", f"<form>{index}</form>")
link = alice.get_json("invite", "create", "birds")["invitation"]
alice.sync_all()
repository_id = alice.get_repository_id("birds")
bob.start_daemon()
bob.query_page("setup")


def send_request():
    with contextlib.suppress(OSError):
        bob.call_page("POST", "join", invitation=link, directory=bob.root, member_name="Bob")


request = threading.Thread(target=send_request)
request.start()
registry_path = bob.home / "repositories.json"
while request.is_alive() and (IS_CONTROL or not registry_path.exists() or repository_id not in registry_path.read_text()):
    time.sleep(0.001)
kill_process(bob.daemon)
request.join()
bob.start_daemon()
has_photograph = wait_until(lambda: bob.read_file("birds/nest.jpg") == photograph, 60)
report_result(has_photograph, "nest.jpg arrives", has_photograph)
