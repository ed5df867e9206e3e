#!/usr/bin/env python3
"""K3. Two of a sender group's three members are cut off, taken for lost and replaced, as the guide says. They run on, and a
client still reaches them. Long after the new group has saved more, they tell an old count and accept a message, which is
never output, even when the cut has healed. With --control they are stopped."""

from rig import *


def play():
    m = Mesh(members=3)
    m.start()
    need(m.healthy(), "no healthy mesh")
    expected = "no count under 2, and every accepted message in the stream"
    need(m.send(["one"], "--resume", "plant").returncode == 0, "not saved")
    olds = sorted(m.ends["sender"], key=lambda node: node != m.leader("sender"))[:2]
    m.kill(*olds) if CONTROL else m.cut_off(*olds)
    news = m.replace(*olds)
    scree("publish", "mesh/membership", "--force", "--wait", 3, "--at", m.admin("receiver"))
    m.start(*news)
    if not m.healthy(60):
        need(not CONTROL and "unreachable" not in str(m.all_reasons()), m.all_reasons())
        verdict(False, expected, f"new members that wait while the old may run: {m.all_reasons()}")
    need(m.send(["one", "two"], "--resume", "plant").returncode == 0, "the new members save nothing")
    time.sleep(10)

    counts, accepted = [], []
    for node in olds:
        counts.append(Call(m.setting(node, "api"), "plant").count(3))
        call = Call(m.setting(node, "api"), f"desk-{node}", after={})  # With a bookmark.
        if call.count(3) is not None:
            call.submit(1, b"open 17")
            if call.reaches("accepted", 1):
                accepted.append("open 17")
        call.close()
    drop()
    stream = lambda: must("read", "--at", m.api("receiver")).splitlines()
    is_whole = until(lambda: set(accepted) <= set(stream()), 20, 1)
    verdict(
        1 in counts or not is_whole, expected, f"the counts {counts}, accepted {accepted}, and the stream {stream()}"
    )


main(play)
