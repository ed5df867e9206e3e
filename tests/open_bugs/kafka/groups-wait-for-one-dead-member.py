#!/usr/bin/env python3
"""While the mesh is down, the leader of a receiver group of three is restarted, and the status then says that one member may
fail. The new leader is killed, and the mesh comes back. At no time is more than one member down.

The stream goes on, and so are the consumer groups to. The control keeps the mesh up.
"""

from rig import *


def main():
    site = Site(3)
    site.produce([b"%d" % n for n in range(20)])
    site.offsets("--set", "g", "--to", 5)
    first = site.leader("receiver")
    if not CONTROL:
        site.kill("r0")
    site.kill(first, how=signal.SIGTERM)
    time.sleep(1)
    site.start(first)
    time.sleep(5)
    status = eventually(lambda: "1 more of 3 may fail" in (it := site.status("receiver").stdout) and it)
    second = re.search(r"member +(\S+) leads", status)[1]
    assert second != first
    site.kill(second)
    time.sleep(1)
    if not CONTROL:
        site.start("r0")
    site.produce([b"20"])
    assert len(site.stream()) == 21
    records, _ = take(site.consumer("g"), 16, 60)
    print(site.offsets(), site.status("receiver").stdout.splitlines()[0], sep="\n")
    return len(records) != 16, f"expected the group to get 16 records within 60 s, got {len(records)}"


run(main)
