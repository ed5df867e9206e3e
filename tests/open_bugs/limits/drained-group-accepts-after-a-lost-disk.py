#!/usr/bin/env python3
"""K13. A sender group is evacuated "in a hurry", as docs/evacuation.md says. After `scree drain` has succeeded, one member
comes back on an empty disk, and gets the lead. The site's line then fails. That member accepts a message, which the
evacuation leaves behind. With --control the member keeps its disk."""

from rig import *


def play():
    m = Mesh(members=3)
    m.start()
    need(m.healthy(), "no healthy mesh")
    m.save(["one"])
    print(must("drain", "--at", m.admin("sender")).splitlines()[-1])
    olds = list(m.ends["sender"])
    victim = next(node for node in olds if node != m.leader("sender"))
    m.kill(victim)
    if not CONTROL:
        shutil.rmtree(m.path(victim, "data"))
    m.start(victim)
    time.sleep(5)
    print("findings:", {node: m.reasons(node) for node in olds})
    for _ in range(8):
        if (leader := until(lambda: m.leader("sender"))) == victim:
            break
        m.stop(leader)
        time.sleep(1)
        m.start(leader)
        time.sleep(3)
    need(m.leader("sender") == victim, "that member never led")
    m.stop(*m.relays)
    call = Call(m.setting(victim, "api"), "desk", after={})
    call.count()
    call.submit(1, b"open 17")
    is_accepted = call.reaches("accepted", 1)
    call.close()

    m.stop(*olds)
    m.start(*m.replace(*olds), *m.relays)
    must("publish", "mesh/membership", "--force", "--at", m.admin("receiver"))
    until(lambda: m.leader("sender"))
    scree("drain", "--undo", "--at", m.admin("sender"))
    need(m.healthy(), m.all_reasons())
    m.save(["two"])
    stream = m.read().stdout.splitlines()
    verdict(
        is_accepted and "open 17" not in stream,
        "'open 17' refused after the drain, or in the stream",
        f"it {'accepted' if is_accepted else f'refused ({call.refusal})'}, and the stream {stream}",
    )


main(play)
