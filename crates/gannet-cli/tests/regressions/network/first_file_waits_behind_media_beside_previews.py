# Bug: order14-1
# Requires: gdal_translate
"""A daemon uploads six photographs and a video at 200 kB/s. Its user marks a larger video `first`.

Expected: the marked video is the next file that the relay holds.
--control: the photographs cannot be decoded, so they have no previews.
"""

import random

from file_driver import *

SIDE_LENGTH = 900
root = create_root()
(device,) = create_team(root, Relay(root), ["alice"])
device.run_command("remote", "set", device.get_json("remote", "list")["remotes"][0]["name"], "--upload-limit", "200kB")
rng, raster_path, image_path = random.Random(1), root / "raster.ppm", root / "image.jpg"
for index in range(6):
    raster_path.write_bytes(b"P6 %d %d 255\n" % (SIDE_LENGTH, SIDE_LENGTH) + rng.randbytes(3 * SIDE_LENGTH**2))
    subprocess.run(["gdal_translate", "-q", "-of", "JPEG", "-co", "QUALITY=80", raster_path, image_path], check=True)
    device.write_file(f"photos/{index}.jpg", rng.randbytes(image_path.stat().st_size) if IS_CONTROL else image_path.read_bytes())
device.write_file("other.mp4", rng.randbytes(700_000))
device.write_file("urgent.mp4", rng.randbytes(1_200_000))
device.run_command("commit")
device.start_daemon()
require_condition(wait_until(lambda: device.count_events("synced"), 60), "the daemon did not sync")
time.sleep(0.5)


def list_queued_paths():
    return {entry["path"] for entry in device.get_json("priority")["queue"]}


device.run_command("priority", "urgent.mp4", "first")
# The blocks that are in flight may still complete a file.
time.sleep(1)
initial_paths = list_queued_paths()
require_condition(wait_until(lambda: list_queued_paths() != initial_paths, 60), "no file was sent")
sent_paths = sorted(initial_paths - list_queued_paths())
report_result("urgent.mp4" in sent_paths, "urgent.mp4 is sent next", sent_paths)
