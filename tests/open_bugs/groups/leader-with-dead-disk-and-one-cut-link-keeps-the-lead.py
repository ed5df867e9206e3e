#!/usr/bin/env python3
"""Under load the receiver's leader loses its link to one follower, and then its disk. The other two members are healthy and
reach each other. But the leader hands over only once the others have committed without it, which one follower cannot, and its
heartbeats keep that follower from voting. `--control` leaves the link alone."""

import time

from rig import *


def play():
    mesh = Mesh()
    for node in mesh.ends["receiver"]:
        mesh.own_disk(node, 400)
    mesh.start()
    need(mesh.healthy(), "the mesh did not start")
    mesh.pace(200, 100)
    leader = mesh.leader("receiver")
    other = next(node for node in mesh.ends["receiver"] if node != leader)
    moves = lambda seconds: until(lambda goal=mesh.counts.get("p", 0) + 50: mesh.saved() >= goal, seconds)
    if not CONTROL:
        mesh.drop(
            *(
                f"meta skgid {mesh.gid(a)} tcp dport {mesh.port(b, 'peer')}"
                for a, b in ((leader, other), (other, leader))
            )
        )
    time.sleep(1)
    need(moves(10) and mesh.leader("receiver") == leader, "the cut link alone had an effect")
    mesh.break_disk(leader)
    if moves(30):
        return False, "the two healthy members go on", f"they did, under {mesh.leader('receiver')}"
    say(mesh.verdict("receiver")[1])
    mesh.kill(leader)
    need(moves(15), "the other members could not carry the stream either")
    return (
        True,
        "the two healthy members go on",
        f"nothing saved for 30 s while {leader} kept the lead; they went on once it was killed",
    )


main(play)
