#!/usr/bin/env python3
"""K1. The sender's machine is cloned with its current anchor, and the clone gets its address in the mesh. The first runs on.
A gRPC producer without bookmarks, of which only one run exists at a time, numbers its messages from the count that it is told.
Its second run reaches the first machine, and then fails over to the clone. With --control the first machine is stopped."""

from rig import *


def play():
    m = Mesh()
    m.start()
    need(m.healthy(), "no healthy mesh")
    m.save(["hello"])
    expected, first = "'close 4' in the stream, or no word that it is saved", m.api("sender")
    clone = m.copy_machine("sender")
    m.kill("sender") if CONTROL else m.cut_off("sender")
    m.point("sender", clone)
    m.start(clone)
    if not m.healthy():
        need("stopped" in str(m.all_reasons()) and not CONTROL, m.all_reasons())
        verdict(False, expected, "a clone that is refused")

    run = Call(m.api("sender"), "plant")
    if run.count() is None:
        need("bookmark" in str(run.error), run.error)
        verdict(False, expected, run.error)
    run.submit(1, b"open 17")
    need(run.reaches("saved", 1), "the first run's message was not saved")
    run.close()
    time.sleep(3)

    run = Call(first, "plant")
    if run.count() is None:
        run = Call(m.api("sender"), "plant")
    seq = run.count() + 1
    run.submit(seq, b"close 4")
    print(f"the second run is told the count {seq - 1}; accepted: {run.reaches('accepted', seq)}")
    m.kill("sender")
    run = Call(m.api("sender"), "plant")
    run.count()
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
