#!/usr/bin/env python3
"""Promise F9 and the sizing: pruning keeps each disk within `keep_bytes`, the window, four log files and parity.

Trigger: at the full rate, the receiver comes back on an empty data folder, while a slow reader without a name is catching up.
Expected: neither end's log passes that size. With --control the receiver keeps running.
"""

from rig import *

KEEP = 400_000_000
LIMIT_MB = int((KEEP + (256 << 20) + 4 * (64 << 20)) * 1.033 / 10**6)


def play():
    m = Mesh()
    m.tune(m.nodes[1:], "main", keep_bytes=KEEP)
    m.up()
    m.flood("main", 1000, 70, rate=40_000)
    time.sleep(6)
    read = subprocess.Popen(
        [SCREE, "read", "--at", m.api("receiver"), "--follow"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )

    def consume():
        while read.stdout.read(300_000):
            time.sleep(0.01)

    threading.Thread(target=consume, daemon=True).start()
    time.sleep(2)
    if not CONTROL:
        m.stop("receiver")
        m.wipe(m.data("receiver"))
        m.start("receiver")
    size = lambda end: int(
        subprocess.run(["du", "-sB1000000", m.data(end)], capture_output=True, text=True).stdout.split()[0]
    )
    most = 0
    for _ in range(10):
        time.sleep(5)
        sizes = [size(it) for it in ENDS]
        most = max(most, *sizes)
        say("data folders in MB:", sizes, "the read:", read.poll(), m.findings("receiver"))
    assert m.status("sender")["saved_through"] > 1_800_000, "the stream has not kept the rate"
    print(f"expected each data folder within {LIMIT_MB} MB; got {most} MB")
    return int(most > LIMIT_MB)


main(play, size="7g")
