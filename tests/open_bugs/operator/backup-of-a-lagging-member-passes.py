#!/usr/bin/env python3
"""`scree backup` at a follower whose line is too slow for the stream exits with 0 and says "whole", though it lacks most of what was saved.

Expected: the backup has all that was saved when it began, or fails.
Trigger: the member's line is narrowed to 1 Mbit/s, and 10 MB are saved. With --blackhole its long packets are dropped. With --control the line is whole.
"""

from rig import *


def play():
    m = Mesh(3)
    m.start()
    m.must_be_well(seconds=60)
    m.save(range(10))
    m.must_be_well()
    it = next(it for it in m.sites["receiver"] if it is not m.leader("receiver"))
    if "--blackhole" in sys.argv:
        need(
            sh(
                f"nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; add rule ip cut in ip daddr {it.host} ip length gt 600 drop'"
            ).returncode
            == 0,
            "no nft",
        )
    elif not CONTROL:
        d = sh(f"""set -e; ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb default 1; tc class add dev lo parent 1: classid 1:1 htb rate 10gbit
            tc class add dev lo parent 1: classid 1:2 htb rate 1mbit; tc filter add dev lo parent 1: protocol ip u32 match ip dst {it.host} flowid 1:2""")
        need(d.returncode == 0, d.stderr)
    m.save(["z" * 1000] * 9990)
    passed = []
    for k in range(3):
        time.sleep(4)
        done = show(scree("backup", "--config", it.config, f"backup{k}"))
        passed += [done.said] * (done.returncode == 0 and "1 to 10000" not in done.said)
        m.show()
    verdict(passed, "positions 1 to 10000, or a failure", passed)


main(play)
