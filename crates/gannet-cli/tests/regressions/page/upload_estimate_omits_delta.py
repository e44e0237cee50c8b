# Bug: page-7
"""While the delta of an edited CSV file is sent at 10 kB/s, the page counts only its operation, and says "1 s".

--control saves the new rows as a new file.
"""

from page_driver import *


def generate_rows(seed, row_count):
    generator = random.Random(seed)
    return "".join(f"{seed}-{index},{generator.randbytes(16).hex()}\n" for index in range(row_count))


def count_sent_bytes(document):
    return sum(remote["bytes_today"] for remote in document["traffic"])


def find_document_during_upload():
    document = alice.query_page("status.json")
    return count_sent_bytes(document) > initial_bytes + 60_000 and document


root, relay, alice = create_devices("alice")
alice.create_repository("birds", relay)
rows = "id,value\n" + generate_rows(1, 100_000)
alice.write_file("birds/counts.csv", rows)
alice.sync_all()
alice.run_command("-C", "birds", "remote", "set", alice.get_remote_name("birds"), "--upload-limit", "10kB")
alice.start_daemon()
alice.wait_until_safe()
initial_bytes = count_sent_bytes(alice.query_page("status.json"))
with open(alice.root / "birds" / ("new.csv" if IS_CONTROL else "counts.csv"), "a") as file:
    file.write(generate_rows(2, 40_000))
document = wait_for_value(find_document_during_upload, "60 kB of the upload")
# The new rows hold 640 kB of random bytes.
minimum_bytes = 640_000 - (count_sent_bytes(document) - initial_bytes)
require_condition(minimum_bytes > 200_000, f"only {minimum_bytes} bytes remain")
upload = document["upload"]
report_result(upload["remaining_bytes"] > minimum_bytes / 2, f"about {minimum_bytes} remaining bytes, or more", upload)
