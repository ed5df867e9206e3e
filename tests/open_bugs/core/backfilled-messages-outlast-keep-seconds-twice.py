#!/usr/bin/env python3
"""After a backfill, a slow stream's oldest messages stay, and are served, for up to twice `keep_seconds`.

Promise: F9 and S12. A message outlasts `keep_seconds` by up to a quarter, or 20 s if that is longer.

Trigger: `keep_seconds = 80` and a message a second. After 75 s the receiver starts on an empty data folder, and is backfilled.

Expected: 115 s after it was saved, the first message is in no file, and is not served. The control keeps the folder.
"""

from rig import *

KEEP = 80


def play():
    m = Mesh(members=1)
    for end in m.ends:
        m.set(end, keep_seconds=KEEP, segment_bytes=4 << 20)
    m.start()
    need(m.is_ok(), "the mesh did not start")
    need(m.send(1, label="first").returncode == 0, "the message was not saved")
    began, _load = time.time(), m.pace(1, 100)
    time.sleep(KEEP - 5)
    stopped = time.time()
    m.stop("receiver")
    if not CONTROL:
        m.wipe("receiver")
    m.start("receiver")
    need(m.is_ok(), "the receiver did not return")
    need(time.time() - stopped < 10, "the restart was too slow")

    def holders():
        found = subprocess.run(
            ["grep", "-rl", "first 0000000000", f"{m.dir}/m"], capture_output=True, text=True
        ).stdout.split()
        return [os.path.relpath(it, f"{m.dir}/m") for it in found]

    time.sleep(max(0, began + KEEP + 35 - time.time()))
    files, is_served = holders(), m.read().stdout.startswith(b"first")
    say("files:", files, "served:", is_served)
    until(lambda: not holders(), KEEP, 1)
    got = f"it was in {len(files)} files then, {'and was' if is_served else 'and was not'} served, and gone at {time.time() - began:.0f} s"
    return bool(files) or is_served, f"the first message gone at {KEEP + 35} s", got


main(play)
