#!/usr/bin/env python3
""" "A site lost": a returning sender that "had accepted messages that its successor never saw stops and names them". A returning
group has them on three sound disks, and drops them with no stop and no `unsaved_lost`. With --control the sender is single."""

from rig import *


def play():
    m = Mesh(members=1 if CONTROL else 3)
    m.start()
    need(m.healthy(), "no healthy mesh")
    need(m.send(["one"]).returncode == 0, "not saved")

    def move():
        olds = list(m.ends["sender"])
        news = [m.sign_move(node) for node in olds]
        m.kill(*olds)
        kept = {node: open(m.path(node, "charter"), "rb").read() for node in m.nodes()}
        must("member", "renew", "--dir", "mesh")  # Writes every member's newest charter.
        for node in news:
            if node.endswith("-spare"):
                shutil.copy(m.path(node.removesuffix("-spare"), "charter"), m.path(node))
        for node, charter in kept.items():
            open(m.path(node, "charter"), "wb").write(charter)
        m.ends["sender"] = news
        m.start(*news, *[relay for relay in m.relays if relay not in m.procs])
        must("publish", "mesh/membership", "--force", "--at", m.admin("receiver"))

    m.stop(*m.relays)
    m.send(["open 17", "open 18"], "--patience", 2)
    need(all(m.status(node)["synced_through"] == 3 for node in m.ends["sender"]), "not accepted")
    move()
    need(m.healthy() and m.send(["close 4"]).returncode == 0, "the successor does not serve")
    move()
    need(until(lambda: "stopped" in str(m.all_reasons()) or m.healthy(0)), m.all_reasons())
    status = m.status(m.leader("sender"))
    verdict(
        status["state"] == "running" and not status["unsaved_lost"],
        "a stop or a list that names positions 2 to 3",
        f"state {status['state']}, unsaved_lost {status['unsaved_lost']}, stream {m.read().stdout.splitlines()}",
    )


main(play)
