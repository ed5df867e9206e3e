#!/usr/bin/env python3
"""A gRPC producer without bookmarks numbers its messages from the count that it is told. It has a warm standby, which keeps a call
open and asks for the count when it takes over. The sender's machine is cloned with its current anchor, and the first runs on, cut off.
The standby is told the old count at once, and the clone later calls its skipped message saved.
With --hello there is no standby: each run begins a new call with the same first message, and goes on from the count in the answer.
With --control the standby asks on a new call."""

from rig import *

HELLO = "--hello" in sys.argv


def play():
    m = Mesh()
    m.start()
    need(m.healthy(), "no healthy mesh")
    expected, first = "'close 4' in the stream, or no word that it is saved", m.api("sender")
    standby = Call(first, "plant")
    need(standby.count(20) == 0, "no count")
    standby.submit(1, b"hello")
    need(standby.reaches("saved", 1, 20), "the first message was not saved")
    clone = m.copy_machine("sender")
    m.cut_off("sender")
    m.point("sender", clone)
    m.start(clone)
    need(m.healthy(), m.all_reasons())

    active = Call(m.api("sender"), "plant")
    if active.count(20) is None:
        need("bookmark" in str(active.error), active.error)
        verdict(False, expected, active.error)
    active.submit(2, b"open 17")
    need(active.reaches("saved", 2, 20), "the active run's message was not saved")
    active.close()
    time.sleep(5)

    if CONTROL:
        standby = Call(first, "plant")
    elif HELLO:
        standby = Call(first, "plant", payloads=[b"hello"])
    else:
        standby.accepted = None
        standby.submit(1)
    if standby.count() is None:
        standby = Call(m.api("sender"), "plant")
    seq = standby.count(20) + 1
    standby.submit(seq, b"close 4")
    print(f"the standby is told the count {seq - 1}; accepted: {standby.reaches('accepted', seq)}")
    m.kill("sender")
    run = Call(m.api("sender"), "plant")
    run.count(20)
    run.submit(seq, b"close 4")
    is_called_saved = run.reaches("saved", seq)
    time.sleep(2)
    stream = must("read", "--at", m.api("receiver")).splitlines()
    verdict(
        is_called_saved and "close 4" not in stream,
        expected,
        f"saved_through {run.saved} for its number {seq}, error {run.error}, and the stream {stream}",
    )


main(play)
