#!/usr/bin/env python3
"""K14. Both ends are groups, and only their data folders are restored. "Both ends restored" in docs/operations.md says that
both then stop. They go on: saved positions go to other messages, and fencing tokens go back.
With --control only the receiver's folders are restored. With --single the ends are single machines, which do stop."""

import scree as client
from rig import *
from rig import scree


def play():
    m = Mesh(members=1 if "--single" in sys.argv else 3)
    m.set("receiver", readers=["scada"])
    m.start()
    need(m.healthy(), "no healthy mesh")
    nodes = m.ends["sender"] + m.ends["receiver"]

    def token():
        with client.Reader(m.api("receiver"), name="scada", exclusive=True) as reader:
            next(reader)
            return reader.fencing_token

    def restart(between=lambda: None):
        m.stop(*nodes)
        between()
        m.start(*nodes)

    m.save(["one"])
    restart(lambda: [sh(f"mkdir -p backup; cp -a {m.path(n, 'data')} backup/{n}") for n in nodes])
    need(m.healthy(), "no restart")
    for line in ("open 17", "open 18"):
        m.save([line])
        time.sleep(0.5)
    restart()
    need(m.healthy(), "no restart")
    before, old_token = m.read().stdout.splitlines(), token()
    need(len(before) == 3, before)
    restart(
        lambda: [
            sh(f"rm -r {m.path(n, 'data')}; cp -a backup/{n} {m.path(n, 'data')}")
            for n in (m.ends["receiver"] if CONTROL else nodes)
        ]
    )
    expected = f"a stop, or a stream that begins {before} and a token above {old_token}"
    is_stopped = lambda: "stopped" in str(m.all_reasons())
    until(lambda: is_stopped() or m.healthy(0), 40)
    if m.send(["close 4"], "--patience", 5).returncode != 0:
        need(not CONTROL, m.all_reasons())
        verdict(False, expected, f"nothing saved: {m.all_reasons()}")
    after, new_token = m.read().stdout.splitlines(), token()
    verdict(
        after[:3] != before or new_token <= old_token,
        expected,
        f"status exit {scree('status', '--at', m.admin('sender')).returncode}, rolled_back {m.status(m.leader('sender'))['rolled_back']}, the stream {after} and the token {new_token}",
    )


main(play)
