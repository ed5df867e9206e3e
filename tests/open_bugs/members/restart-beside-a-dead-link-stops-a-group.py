#!/usr/bin/env python3
"""The link between two followers is down, and the leader restarts. No leader is elected again, although that member reaches both others.

Promise: D2, G2. Restarting a node may cost time, and a leader is replaced. G7 makes a group wait only after *most* members restart.

Trigger: that, in a sender group with only `main`. In the control all three restart, beside the same dead link, and the group recovers.

Expected: a message is saved within 40 s.
"""

from cuts import *


def play():
    m = CutMesh(3).up()
    leader = m.leader("sender")
    others = [it for it in m.members["sender"] if it != leader]
    m.cut(others)
    time.sleep(1)
    assert m.takes("main"), "the dead link alone has stopped it"
    restarted = [leader] + others * CONTROL
    m.kill(*restarted)
    m.start(*restarted)
    is_saved = until(lambda: m.takes("main"), 40)
    for node in m.members["sender"]:
        say(node, m.findings("sender", at=m.address(node, "admin")))
    print(f"expected: a saved message; got: {'that' if is_saved else 'none for 40 s'}")
    return int(not is_saved)


main(play)
