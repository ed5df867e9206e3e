#!/usr/bin/env python3
"""Every packet of over 1,400 bytes between two nodes is dropped without ICMP, as in a tunnel. The manual says that there is
nothing to set for that. The mesh copes, but the members' own connections do not, so a group saves no message that needs a
full packet. `--control` has single endpoints on the same network."""

from rig import *


def play():
    sh("ip link set lo mtu 1500 gso_max_segs 1")
    mesh = Mesh(members=1 if CONTROL else 3)
    clients = ", ".join(
        str(mesh.port(node, kind)) for end in mesh.ends.values() for node in end for kind in ("api", "admin")
    )
    mesh.drop(f"meta length > 1400 th dport != {{ {clients} }} th sport != {{ {clients} }}")
    mesh.start()
    need(mesh.healthy(), "the mesh did not start")
    need(mesh.send(1, 10).returncode == 0, "a short message was not saved")
    sent = mesh.send(100, 1000, patience=60)
    say("send:", sent.returncode, sent.stderr.decode().strip().splitlines()[-1])
    mesh.show()
    say(mesh.verdict("sender")[1])
    if sent.returncode == 0:
        return False, "100 messages of 1 KB are saved", "they were"
    mesh.drop()
    need(mesh.send(100, 1000, patience=30).returncode == 0, "nothing was saved without the small MTU either")
    return (
        True,
        "100 messages of 1 KB are saved, after a stall or two",
        "none in 60 s; the group saved again once large packets passed",
    )


main(play)
