#!/usr/bin/env python3
"""With one link between two members down, an election can leave a further stream unserved for good, while `main` runs.

Promise: X9, G1, D2. The leader of `main` serves all streams, and makes way if another member could serve more.

Trigger: the members' network fails for 1.5 s, and one of its three links stays down. The third member reaches both others.
If the two ends of that link win `main` and a further stream, that is never served. It tries up to 15 times. In the control all links return.

Expected: every stream takes a message within 30 s.
"""

from cuts import *


def play():
    m = CutMesh(3, {f"s{i}": "sender" for i in range(3)}).up()
    a, b, c = m.members["sender"]
    for attempt in range(15):
        m.cut((a, b), (a, c), (b, c))
        time.sleep(1.5)
        m.cut(*[] if CONTROL else [(a, b)])
        time.sleep(2)
        deadline = time.time() + 30
        failed = [it for it in m.senders if not until(lambda: m.takes(it), deadline - time.time())]
        if failed:
            for node in a, b, c:
                status = m.status("sender", at=m.address(node, "admin"))
                say(
                    node,
                    "has main at",
                    status["group"]["leader"],
                    {name: it["leader"] for name, it in status["streams"].items()},
                )
            say(m.findings("sender"))
            print(f"expected: all streams are served; got: {failed} not for 30 s, at try {attempt + 1}")
            return 1
    print("expected: all streams are served; got: that, 15 times")
    return 0


main(play)
